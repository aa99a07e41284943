# A refused amend replaced the need of a lost booking

**Found by** the check of clients' records at 28fc2a94. The request was listed for the wrong day, and left the list when that was over.

**Cause.** Any amend that could have revived a lost book left a want.

**Fix.** An amend counts only if it was answered with slots.

**Test.** `booking.TestANeedIsTheLastWord`, and `TestRequestsFollowTheirModel`.
