# `export` and `list` can miss a booking that moves twice while they run

xclients-7. **Gone.** It was mended except at a replica of 0.1.0, and 0.3.0 does not run beside that release. It was what was left of [clients-16](export-dropped-a-booking-that-moved.md). They read their lists twice, and a booking that was amended during each pass, into a part which had been read, was in neither.

More passes only make that rarer. One of the two is now in an order that no amend changes: `/v1/bookings?steady=true` goes by the commit that made each booking. Those that have none yet come first, so one that commits meanwhile moves ahead of the reader, and never behind.
An order by id would have had to read ids from the disk for every page. `TestExportHasABookingThatMovesAgainAndAgain`, `TestASteadyListGoesOnAtAnotherReplicaAndAfterAnArchive` and `TestASteadyListHasTheBookingsThatCommitWhileItIsRead` show it.

It costs two parameters of that route, and the replica a pass over its bookings for each 10,000 that are listed. Release 0.1.0 has no such list. There the commands still read twice, and warn if the replica took a write meanwhile (`TestExportAtAnOldReplicaSaysWhenItMayHaveMissedABooking`).

That is only a warning, and `TestExportAtReleaseOneHasABookingThatMovesAgainAndAgain` is expected to fail. We built a mend that read again until the replica had stood still for one reading, and refused after ten.
With 600 resources and under 50 unrelated writes a second it refused five exports of five, which is worse than the bug, so we undid it.
We did not build the other two ways. That release's results don't name the booking of an amend, so to follow them one must read calendars again, and the booking can move again. And its only list that no amend reorders is the whole log, which lacks the tentative bookings.
