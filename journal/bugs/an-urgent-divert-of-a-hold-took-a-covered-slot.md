# An urgent divert of a hold took a covered slot

**Found by** a tester (a model) at 6c765525, in one dark camp. A dispatcher's urgent book diverted the camp's hold, and its fallback took a slot that a crew had been told was covered.

**Cause.** `mayTake` counted only the shown slots, though a write that diverts a hold can take any of its choices there. So a cover was also given behind such a waiting write.

**Fix.** Such a write counts like one that was answered `pending`: it queues behind a cover that it could break, and puts all that it could take in doubt. [The decision](../urgent-writes-harm-nobody.md) has the costs.

**Test.** `booking.TestAnUrgentWriteHarmsNoWaitingWrite`, "it takes no covered slot by diverting the hold".
