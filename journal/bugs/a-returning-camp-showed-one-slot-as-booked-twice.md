# A returning camp showed one slot as booked twice

**Found by** the review of the known limits at 28fc2a94.

**How it showed.** On `thin`, one session read a final result with T-22, and then a waiting write as `booked` on T-22, for 16 s. A booking that a dispatcher had only moved could be listed as `lost`.

**Cause.** A receipt goes on top of the waiting writes, and takes its slots from any booking in its way. The results of those writes stayed as they were until the next rebase, and the list of changes took the emptied booking for a lost one.

**Fix.** The overlay reports the steps that made or edited such a booking. Reads and streams give them as `pending`, and the change has [the kind `pending`](../views-that-lack-what-decides.md).

**Cost.** A crew whose booking is truly lost reads `pending` first, and can acknowledge only the outcome.

**Test.** `replica.TestAWaitingWriteIsPendingOnceAReceiptHasTakenItsSlot` and `booking.TestWritesAboutADisplacedBookingAreNotFaulty`. The simulation has `checkResultsThatStand`.
