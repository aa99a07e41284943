# An urgent rebooking was rejected for want of rights

**Found by** a tester (a model) at 6c765525, in one dark camp. A crew rebooked under the id of a dispatcher's waiting book, and was rejected as `no_rights`.

**Cause.** The express copy passed that book, so the id looked like one that the crew had guessed.

**Fix.** A write queues if its request is an id that a waiting write has or names. [The decision](../urgent-writes-harm-nobody.md) has the costs.

**Test.** `booking.TestAnUrgentWriteHarmsNoWaitingWrite`, "it does not pass the book whose id is its request".
