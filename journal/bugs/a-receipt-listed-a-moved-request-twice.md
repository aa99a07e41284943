# A receipt listed a moved request twice

**Found by** seed 159 of `sim --mixed --plans` at df787f13. It was in no release.

**How it showed.** Until its next rebase, a returning camp listed one request under two incidents. The judge saw only that two equal views put the two in a different order.

**Cause.** A commit that the camp lacked had moved the request. A later receipt stated its row under the new incident, and nothing closed the old row.

**Fix.** A need that comes ahead of the log closes the one that its owner has under the same book in another incident.

**Test.** `booking.TestAReceiptFromAfterAMissingMoveListsNoRequestTwice`.
