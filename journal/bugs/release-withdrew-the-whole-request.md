# A release of the last hours withdrew the whole request

**Found by** the review of the booking rules at 28fc2a94. A cut-off crew gave back two hours of a booking that it had lost, and dispatch was never asked for the other ten.

**Cause.** The rules could not read a need, so every release was a withdrawal.

**Fix.** A request is [a row](../stored-requests.md), and a release cuts its need.

**Test.** `booking.TestANeedIsTheLastWord`, and `TestRequestsFollowTheirModel`.
