# Any crew could take a dark camp's next ids

security-9. An id had no owner, and every crew can read the log. So one batch took the next 10,000 ids of another crew's `CLIENT`, and all that this crew booked in its cut-off camp committed as `conflict`.

The first mend was that from rules level 2 on, a `CLIENT` with a dot in it belongs to the name that first commits under it (`state/clients.go`). A replica keeps one series of ids for each name.
A replica that knows the owner answers another name with 409. One that doesn't, or a thief's, can still store the write. The primary then logs it as `conflict` with the cause `foreign_id`, tells its author, and leaves the id free.
Tests: `booking.TestNobodyTakesTheNextIDsOfAnothersClient` and `TestACrewCannotTakeADarkCampsNextIDs`.

We turned down owning every `CLIENT`: a program that writes `gateway:N` under several tokens would have stopped working, and the first crew to write `tablet:1` would have locked all others out of that word.

It costs a map entry for each such `CLIENT` at every replica, and a new version of the checkpoint. Release 0.1.0 can't apply a `foreign_id`, and stops there as at any new effect.

That left level 1, and a `CLIENT` before its first commit, which a crew in the same camp can read on a tentative write. So a `CLIENT` can now end with `.by=NAME`, and all our clients' do.
Every replica can tell whose such an id is without any state, so it refuses another name at once, and a thief's write doesn't take the id even in a tentative view. We chose the name over a hash of it: any program can append it, the page needs no SHA-256, and a stolen server can't search for a second name that fits.
At level 1 every result must be one that 0.1.0 can apply, and all of those take their id. So the primary logs such a write under an id of its own, which other replicas take for a thief's second version of that write.
To refuse it on the link was rejected: an honest laptop of 0.1.0 may have accepted it, and all the later writes in its stream would be stranded.
`TestNobodyTakesAClientBeforeItsFirstCommit`, `TestAnIDThatNamesItsOwnerIsNobodyElsesAtAnyLevel`, `TestNobodyTakesOurClientsIDsAtLevelOne` and `sim --squatters --named` show it.
Ids are longer by the name and four characters, and an existing id that happens to have `.by=` before its last colon now belongs to that name. The map stays, for the clients of 0.1.0.

For an id that names nobody no more can be done. Say that two names each write under `tablet.x:1`, in camps that are cut off, and that the second commits first. In one history the first drew that `CLIENT` and the second overheard it, and in another it was the other way round.
The two writes, their signatures and the log are the same in both, and the primary must decide the second's write before it has heard of the first's. One history wants it refused, and the other wants it to stand. It is now one of the [limits](../../spec/limits.md).

The simulation's squatters now run beside all its other options in CI. It allows a covered write to be turned away only if its id names nobody, and its replica had no commit under that `CLIENT`.
Seed 880011 had raised a false alarm under P9: a node owes its streams the first result of a write that it answers `pending`, and the simulation left that call out. It now makes it, and the check is unchanged.
