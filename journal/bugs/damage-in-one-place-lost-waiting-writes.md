# Damage in one place lost acknowledged writes

**Found by** testers (models), with real processes. At a dark camp, one bad sector lost 9 to 31 single bookings. One flipped bit lost an import of 4,000. A batch of 10,000 committed with a hole of 4,096 in the middle.

**Cause.** A waiting write was on the disk once, in a record of up to 4,096 writes with one checksum.

**Fix.** [A second copy](../second-copy-of-waiting-writes.md), and small records. The alarm names the ids on either side of each gap.

**Still a limit.** Damage to both copies of a record loses it, and the rest of its batch still commits.

**Tests.** `store.TestDamageToEitherCopyLosesNothingAndIsReported`, `store.TestDamageToBothCopiesOfABatchCostsOneRunAndNamesIt`, and the 500 seeds of `e2e.TestDamageInOnePlaceLosesAndReordersNoWrite`.
