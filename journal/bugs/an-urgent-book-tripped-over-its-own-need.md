# An urgent book was rejected for a slot that it got only by going ahead

**Found by** the property tests of one dark camp, which a model wrote.

**How it showed.** Once in 20,000 seeds. A waiting book had B, so the camp showed the first of two needs its fallback. The express copy found B free, and its second need then failed as `own_need`, for good.

**Cause.** The primary declined a rejection only if the passed writes might free something. Here they would have taken something.

**Fix.** It also declines if a later need fails after an earlier one has had a choice, while a passed write has slots. The simulation's check of declines allows that for a write with several needs.

**Test.** `TestAnUrgentWriteHarmsNoWaitingWrite`.
