# Any crew could take a dark camp's next ids

security-9. **Open** for some ids; see the end. An id had no owner, and every crew can read the log. So one batch took the next 10,000 ids of another crew's `CLIENT`, and all that this crew booked in its cut-off camp committed as `conflict`.

From rules level 2 on, a `CLIENT` with a dot in it belongs to the name that first commits under it (`state/clients.go`). All our clients draw such a one for each token; the page's now begins with `web.`, and a replica keeps one series for each name.
A replica that knows the owner answers another name with 409. One that doesn't, or a thief's, can still store the write. The primary then logs it as `conflict` with the cause `foreign_id`, tells its author, and leaves the id free.
Tests: `booking.TestNobodyTakesTheNextIDsOfAnothersClient` and `TestACrewCannotTakeADarkCampsNextIDs`.

We turned down owning every `CLIENT`: a program that writes `gateway:N` under several tokens would have stopped working, and the first crew to write `tablet:1` would have locked all others out of that word.
So ids without a dot are as open as before, as are all at level 1, and a `CLIENT` until its first commit.

It costs a map entry for each such `CLIENT` at every replica, and a new version of the checkpoint. Release 0.1.0 can't apply a `foreign_id`, and stops there as at any new effect.

What is left is any id at level 1 or without a dot, and a `CLIENT` before its first commit: a crew in the same camp can read that on a tentative write, and reach an office first. One write then takes the whole `CLIENT`.
The victim is told, and the page then draws another. A stolen laptop can also take ids tentatively in its own camp, so that their owner gets 409 until those writes commit.
`TestNobodyTakesAClientBeforeItsFirstCommit` is expected to fail. To mend it an id would have to show its name, which every client and every program of an agency's would have to learn.

CI doesn't combine `--squatters` with `--holds` or `--thief`, and with all the options about one seed in twenty fails. The simulation doesn't excuse a covered write that is turned away, as this bug allows.
It also goes on following an id whose write was turned away, and then misses the first result of a later write that was answered `pending`, which a node gives to its streams and the simulation doesn't.
