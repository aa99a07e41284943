# Stranded writes are sent again in a new stream

**Decision.** If a write is gone for good, the replica that accepted the later writes of its stream copies them into a new stream, with their ids and stamps. A voter does the same for anybody's, once the gap has lasted about 30 s. The old stream stays open.

**We would undo** this if the log could take a stream's writes with a gap. That would change the vectors, the receipts and the session tokens.

## The problem

A stream commits only in order. One damaged record, or one commit that a restore had lost, left every later write of that run parked for ever.

## Options

| | |
|-|-|
| Sign empty writes under the missing names | The later writes and the sessions stay as they are. But a neighbour may hold the true write, which is then dropped as committed. Weighed, and not built. |
| Accept the writes again as new ones | They get new stamps, so writes of other streams that depend on them go first. A first attempt at sending them again was lost, after its review had found an older edit winning and a cancel before its book. |
| Hold back each edit whose booking is missing | Right if the book turns up, but nobody can tell a late neighbour from none, and the edit would stay tentative for ever. Weighed, and not built. |
| Copy them with their stamps | Built. |

## How the order survives

- The copies have the stamps of the originals, and no write leaves the replica while a gap is undecided. So nothing that it holds passes them.
- It first hears its neighbours out, as at any start, and waits at least 4 s for them. If one has the missing write, nothing is copied. That only saves duplicates: no result rests on the time.
- If the missing write comes later, it commits in the old stream, and the originals behind it are duplicates. A late book finds its cancel, as for a session that has moved. A late edit is superseded: each copied edit names its place in the old stream as a line, and from rules level 4 every edit is checked in the line of its stream. So this holds without counted ids or a session.
- An amend or a release whose book is missing is rejected as `not_arrived`, and its crew is told. That is final, so a book that turns up later stands as it was made.

## Who may sign

A warrant is made from the author's token, for one stream, and the replica keeps no token. So papers may now show a warrant for another stream of the same key, with that stream's nonce. A thief gains nothing: with the key he could go on in the old stream.

## When the origin is gone

At first only the origin sent writes again. If a laptop was destroyed and its server's copy of one write was damaged, the sound writes behind that reached a voter, waited there for two sweeps, and were deleted.
A voter may sign for any write, so it now copies them at that point. Three things differ from the origin's case.

- **The origin may only be asleep,** and then has the missing write. An amend of a missing book would be rejected for good, so the voter leaves out whatever names a booking or a version that has not come. Those commit if the laptop returns. A write whose id has committed is left out too, or each restart of the server would add a duplicate.
  Names were not enough. A crew cancelled a booking and booked the freed unit again, and the cancel was the damaged write. The voter's copy of the book was rejected, though the laptop came back with both. So it also leaves out a write that was shown a slot which the same owner's booking still has. We first went by the author too, but a dispatcher's two books for two crews are a true clash, and the second would have vanished with her laptop.
- **Every voter that has the writes copies them,** and not only the primary. Sweeps don't fall at the same time, so a follower could otherwise drop them just before the primary failed. That costs a duplicate now and then.
- **A copy keeps the note of the voters on whose word the original came.** The first trial dropped it, so that a stolen voter's forgery could have outlasted his revocation. It also dropped the writes without a copy when the voter was low on disk. They now wait.
  Our first mending of that gave a copy such a note even if its original had the origin's own signature. The note then named nobody, and the other voters refused the stream. Two of 60 mixed seeds found it.

A thief's own writes behind a gap now commit, as his others do. He gains nothing by that, since he could have sent them without the gap.

With the trial, three of 50 seeds failed with "commits …, which nobody accepted". In each, a voter had copied the thief's own parked writes (3, 48 and 2 of them), and the simulation's ledger did not know the new stream.
The ledger now takes a voter's write for a copy if it repeats one that was accepted, byte for byte, and any other is still a violation. With that all three seeds run to their ends, with every other check.
So did 80 new seeds with a thief, and 120 more in a build that gave a gap up after one sweep of a second. In those last, voters copied 258 of the thief's writes, but only one honest write was sent again. So that side rests on the tests in `replica/stranded_test.go`.

## A replaced machine

Its own log has no gap, so it goes by what the successor says that it holds, and only if that voter had every commit when it said so. It copies the lost commits that took effect too, and then starts again to be rid of the originals.

## Costs

- A session that names the old stream gets 503 until it is reset, and the salvaged replica says why. A token has only a session's last write in each stream, so the lost one may be its own too. To let the copy stand for that name would silently show such a crew a view without its booking. An exact answer needs every waiting write in the token, which all clients would pay for in each request, and would still work only at that replica. We weighed both, and built neither.
- Release 0.3.0 refuses the new papers, so the copies wait until their way is upgraded. [All other writes of that replica wait with them](bugs/an-amend-passed-its-salvaged-book.md).
- Signing takes about as long as it first did, in one step at the start.
- Every edit looks through one more line.
