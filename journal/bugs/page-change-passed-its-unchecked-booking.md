# A change overtook a booking whose check had been cut short

**Found by** the review of the fixes for the page, at 11268444. The page was closed while the replica hung, opened again at once, and the booking changed.

**Cause.** The outbox held back an entry that was being checked, but sent those behind it.

**Fix.** It stops at that entry.

**Test.** `demo.TestChangeWaitsForABookingWhoseCheckWasCutShort`.
