# An urgent book used hours of a unit that its camp had since taken from under the limit

**Found by** [a property test](../three-properties.md), in 2 of 20,000 stories. It was not tried on real processes.

**How it showed.** A dark camp booked a tender under a duty limit, and then made it an engine, which has none. An urgent book of other hours went ahead of both. The first booking then met the limit, and was rejected though it had `keep` and nobody wanted its slot.

**Cause.** The camp guarded waiting hours by the limits that bind the unit now. But the waiting book is judged before the change of kind.

**Fix.** The waiting hours of a unit that a waiting write puts are guarded as if every limit bound it. That also covers a unit which was under a limit only between two puts.

**Cost.** While a cluster has any limit, an urgent book queues near the waiting hours of such a unit, even if no limit ever bound it.

**Test.** `TestAnUrgentWriteHarmsNoWaitingWrite`, "nor one that has bound it until then".
