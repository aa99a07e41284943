# A spare server at the office stood a dark camp's hold down

**Found by** the review of the operator's tools at 28fc2a94. Covered bookings were rejected as `released`.

**Cause.** Any server of a site counted as that site.

**Fix.** [Keepers](../standing-a-hold-down.md). Only the servers that the log lists can answer, and the silence of any of them puts the hold in force.

**Test.** `replica.TestASpareServerNeitherEndsAHoldNorIsWaitedFor` and `TestTheSilenceOfEitherServerPutsAHoldInForce`.
