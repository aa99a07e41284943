# `export` and `list` can miss a booking that moves twice while they run

xclients-7. **Open.** It is what is left of [clients-16](bug-export-dropped-a-booking-that-moved.md). They read their lists twice, and a booking that is amended during each pass, into a part which has been read, is in neither.

More passes only make that rarer. To read until nothing has changed would never end at a busy replica, so it takes a snapshot there, which the API lacks. Run the command again.
`TestExportHasABookingThatMovesAgainAndAgain` shows it.
