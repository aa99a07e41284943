# `export` and `list` could miss a booking that moved twice while they ran

xclients-7. It was what was left of [clients-16](bug-export-dropped-a-booking-that-moved.md). They read their lists twice, and a booking that was amended during each pass, into a part which had been read, was in neither.

More passes only make that rarer. One of the two is now in an order that no amend changes: `/v1/bookings?steady=true` goes by the commit that made each booking. Those that have none yet come first, so one that commits meanwhile moves ahead of the reader, and never behind.
An order by id would have had to read ids from the disk for every page. `TestExportHasABookingThatMovesAgainAndAgain` and `TestASteadyListHasTheBookingsThatCommitWhileItIsRead` show it.

It costs two parameters of that route, and the replica a pass over its bookings for each 10,000 that are listed. Release 0.1.0 has no such list. There the commands still read twice, and warn if the replica took a write meanwhile (`TestExportAtAnOldReplicaSaysWhenItMayHaveMissedABooking`).
