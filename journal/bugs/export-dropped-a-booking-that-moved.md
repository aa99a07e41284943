# `export` dropped a booking that moved while it ran

clients-16. A booking that was amended into a calendar which had been read was in none. `list --all` lost one in the same way, if it moved to an earlier page.

Both now read their lists twice, one pass after the other. One amend can hide a booking from only one pass. This works at release 0.1.0 too, unlike a second list in another order, [which came later](export-misses-a-booking-that-moves-twice.md).
Two amends of one booking during one export, each at the wrong moment, [can still hide it](export-misses-a-booking-that-moves-twice.md). No client can rule that out without a snapshot at the replica.

`TestAListHasABookingThatMovesWhileItIsRead` shows it. The lists take twice as long to read.
