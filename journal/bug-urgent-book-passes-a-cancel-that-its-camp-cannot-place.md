# An urgent book can pass a cancel whose slot its camp doesn't know

last-1. **Open.** An office books a slot, or moves a booking into it, and the camp has yet to hear of that. Somebody in the camp cancels the booking, and the slot is then booked urgently.
The camp sees a free slot, so the book passes the cancel. It is rejected for good, or takes a fallback, where in its turn it would have had the slot. The crew is told.
[The API](../docs/api.md#urgent-writes) promises that an urgent write passes nothing without which it would not get its slots.

This is what is left of [reads-1](bug-urgent-book-passed-its-own-cancel.md), whose mend covers a booking that the camp has in that slot, and the cancels of a session that has itself seen more than the camp.
No mend has been tried. A camp that is behind can't know where any booking is by now, so it would have to queue behind every waiting cancel and amend, which is to say nearly always.
Or the primary, which does know, would have to put off an urgent book that fares worse than it was shown until its backlog has come.

`replica.TestAnUrgentBookPassesNoCancelOfABookingThatItsCampHasElsewhere` shows it, and is expected to fail.
