# A withdrawn request was listed once its refusal arrived

**Found by** the review of the booking rules at 28fc2a94. The cancel was made at an office, while the refused book waited in a camp.

**Cause.** A refusal that stands keeps its first cause, and only the cause decided whether it left a want.

**Fix.** A book whose id was cancelled ahead withdraws its request, whatever its cause.

**Test.** `booking.TestANeedIsTheLastWord`, and `TestRequestsFollowTheirModel`.
