# Setting a phone's clock erased worked hours

**Found by** the review of the clients at 53f83f69. A phone that was three hours slow was put right while a release waited in it. The booking lost three hours, and the export marked nothing.

**Cause.** `waited` was the difference of two readings of the wall clock. It was also sent to replicas that don't know it.

**Fix.** The page measures the wait with `performance.now()`, and sends it only at level 4.

**Cost.** An edit that has waited through a reload counts from its arrival, and sleep may not count. The booking then keeps too many hours, which *Correct the record* can mend.

**Other options.** Comparing the device's clock with the replica's `Date` header would outlast a reload. But a laptop's own page shares the replica's clock, and would see no step.

**Test.** `demo.TestSettingTheDevicesClockErasesNoHours`.
