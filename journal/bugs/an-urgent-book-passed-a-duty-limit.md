# An urgent book passed a duty limit

**Found by** a tester (a model) at 6c765525, in one dark camp. A helicopter that had flown its 8 hours there got 8 more, for good.

**Cause.** The express copy committed before the waiting hours, so the check didn't count them. Those then stood too, since their work had begun.

**Fix.** A write queues if it would first try time within a limit's reach of waiting hours, and the primary declines a fallback to such a unit. [The decision](../urgent-writes-harm-nobody.md) has the costs.

**Test.** `booking.TestAnUrgentWriteHarmsNoWaitingWrite`, "it takes no hours that a duty limit leaves them".
