# The export of hours took an old acknowledgement for one of a later loss

**Found by** the review of the clients at 28fc2a94. A dark crew acknowledged its new booking, a dispatcher released it, and no hour was marked `taken_unseen`.

**Cause.** Any mark of the booking ended all its losses.

**Fix.** A mark counts only for the time that it no longer shows, and only if it was sent after the loss was made.

**Test.** `exchange.TestTheHoursOfABooking`.
