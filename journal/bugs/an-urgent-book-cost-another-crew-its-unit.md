# An urgent book cost another crew its unit

**Found by** a tester (a model) at 6c765525, in one dark camp. A crew booked 8 to 20 and amended that to end at 12. An urgent book of 13 to 18 left it with nothing. This had been listed as a limit.

**Cause.** The view had that time free, but the waiting book still asked for it, and a write gets all its slots or none.

**Fix.** Time that a waiting write was shown and a later one gave back is guarded, unless the booking has nothing left to lose. [The decision](../urgent-writes-harm-nobody.md) has the costs.

**Test.** `booking.TestAnUrgentWriteHarmsNoWaitingWrite`, "it takes no time that one asks for and a later one gives back".
