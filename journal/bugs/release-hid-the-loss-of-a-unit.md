# A release of the last hours hid the loss of the whole booking

**Found by** the review of the booking rules at 28fc2a94. A crew released a diverted booking from 16:00, was answered `applied`, and its change left the list unseen.

**Cause.** The answer "no slots left" replaced the crew's open answers, and agreed with the state.

**Fix.** Such a release is rejected, so it replaces no answer.

**Test.** `booking.TestANeedIsTheLastWord`, and `TestRequestsFollowTheirModel`.
