# Any crew could take a dark camp's next ids

security-9. An id had no owner, and every crew can read the log. So one batch took the next 10,000 ids of another crew's `CLIENT`, and all that this crew booked in its cut-off camp committed as `conflict`.

From rules level 2 on, a `CLIENT` with a dot in it belongs to the name that first commits under it (`state/clients.go`). All our clients draw such a one for each token; the page's now begins with `web.`, and a replica keeps one series for each name.
A replica that knows the owner answers another name with 409. One that doesn't, or a thief's, can still store the write. The primary then logs it as `conflict` with the cause `foreign_id`, tells its author, and leaves the id free.
Tests: `booking.TestNobodyTakesTheNextIDsOfAnothersClient` and `TestACrewCannotTakeADarkCampsNextIDs`.

We turned down owning every `CLIENT`: a program that writes `gateway:N` under several tokens would have stopped working, and the first crew to write `tablet:1` would have locked all others out of that word.
So ids without a dot are as open as before, as are all at level 1, and a `CLIENT` until its first commit.

It costs a map entry for each such `CLIENT` at every replica, and a new version of the checkpoint. Release 0.1.0 can't apply a `foreign_id`, and stops there as at any new effect.
