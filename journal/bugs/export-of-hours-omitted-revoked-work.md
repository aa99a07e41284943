# The export of hours had no trace of work that was lost to a revocation

**Found by** the review of the user's guides at 28fc2a94. A dark crew's token was revoked, and its six hours had no row.

**Cause.** The export skipped every write that was denied.

**Fix.** It skips only those denied for their rights or their owner. A revoked edit hides no time from before it was made.

**Test.** `exchange.TestTheHoursOfABooking`.
