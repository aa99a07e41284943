# A booking across an archive could be changed only by erasing its closed hours

**Found by** the review of the user's guides at 28fc2a94. An amend with the true start was rejected as `archived`. One from the archive's date, or a cancel, dropped the hours before it.

**Cause.** The rules refused any need that began in closed time, and protected only bookings that lay there whole.

**Fix.** No edit's moment lies before the archive, so its needs are cut there and the closed slots stay.

**Test.** `booking.TestWorkedTimeOutlivesEveryEdit`.
