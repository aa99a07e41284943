# A pending retry of a plan left the first copy's answer unlisted

**Found by** seed 83 of `sim --mixed`, at 71a3f8b1. The crew acknowledged the retry's `pending`, and the booking left the list though the first answer was still open.

**Cause.** An answer is filed under its step's id. The first copy used the step that took effect, and a pending retry uses the first that names the booking. So the two did not look like answers to one edit.

**Fix.** From level 4 a pending retry puts in doubt the answers of any step of its plan.

**Test.** `booking.TestAPendingRetryOfAPlanPutsTheFirstAnswerInDoubt`.
