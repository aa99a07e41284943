# An early cancel made a final booking unknown, or tentative again

xlate-1, xlate-2. We found both by trying to break [the mend of xreach-2](an-early-edit-made-a-losers-book-final.md), whose test let a booking be missing, and had no cancel that lost its id.

- **xlate-1.** A camp lacked a book, and showed the booking as committed by an early amend. Then the result of its cancel came. The ended stand-in looked like a cancel that had come ahead of its book, so `/v1/bookings/{id}` said 404. If another crew's book waited under that id, the booking was active again, tentative, and that crew's.
- **xlate-2.** A cancel that had lost its id was executed in the place of its `conflict`. The early result of the real cancel then found nothing to end, so the booking stayed tentative, with the loser as its version.

A stand-in now remains a booking when it ends. Every waiting book under its id is rejected as `cancelled`, and its author is told. An early cancel also ends a booking anew that only a tentative write has ended.

`booking.TestAnEarlyCancelLeavesAFinalBookingFinal` shows both. It costs a wait for the log where that read said 404. No format changes.
