# Changes of one row made its fences grow until commits stopped

security-3, rules-2, reads-4. A row kept one fencer for each change whose id had no counter, for as long as its session named a write that had not come. Each change copied that list and compared it with itself, and nothing counted the work.
Two batches of amends stopped all commits for minutes, and again at each start. An honest tracker took 715 MB in a day and a half.

A row now keeps 64 fencers of an author (`FencersMax`). Older ones are merged into one, which names the last position of each of their streams, so it stops all that they did.
If a merged fencer had a counter, that is kept in a row of its `CLIENT`'s, so first copies are still known. The streams of a row are at most 256 (`FencedStreamsMax`): the rules reject a change that would add another, with `too_many`.
The positions that a write looks through count as its work. A checkpoint or a base with a longer list is merged as it is loaded.

Tests: `state.TestARowsFencesStayFewAndForgetNothing`, `state.TestAFenceCostsNoMoreThanTheOneBefore`, `state.TestANumberedSessionLeavesNothingToWaitFor` and `booking.TestAChangeThatWouldFenceTooManyStreamsIsRejected`.

A merged fencer no longer spares the writes that followed it if it was a retry. Those are `superseded`, and an amend is told. Each `CLIENT` and each row still costs a little memory while its fence stands, as each id does.
We turned down rejecting the 65th change, which would stop the tracker, and dropping the oldest, which would let an earlier write undo a later one in silence. Release 0.1.0 still keeps every fencer.
