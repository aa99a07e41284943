# An urgent search got a broken unit

**Found by** a tester (a model) at 6c765525, in one dark camp. A book for any tender nearby became final on the one that the camp had taken out of service.

**Cause.** The primary left first choices to the camp, which compared only named units. A search without a named unit fell between them.

**Fix.** The primary checks every slot that a fallback has given, whatever the result's cause. [The decision](../urgent-writes-harm-nobody.md) has the costs.

**Test.** `booking.TestAnUrgentWriteHarmsNoWaitingWrite`, "its search gets no unit that one has taken out of service".
