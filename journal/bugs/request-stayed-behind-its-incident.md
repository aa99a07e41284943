# A request did not follow its incident

**Found by** the review of the page at 28fc2a94. A fill with an incident typed in left the request listed, and it got a second unit. So did a corrected incident.

**Cause.** A want was keyed by an incident that it could never leave.

**Fix.** A fill finds its row by the listed book's id, and takes the row to the new incident. So does an amend.

**Test.** `booking.TestAFillFindsItsRow`.
