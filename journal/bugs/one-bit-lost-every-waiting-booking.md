# One flipped bit lost every waiting booking

**Found by** the review of the known limits at 28fc2a94.

**How it showed.** A dark camp with 2,000 bookings refused to start after one bit of `data/writes` had flipped. After the guide's remedy none of them committed.

**Cause.** The store was given up at its first error, even one in a file that holds no write.

**Fix.** The replica salvages every sound record, starts, and raises an alarm. See [the design](../salvage.md).

**Tests.** `TestASalvageKeepsEveryWriteWhoseRecordIsSound`, `TestAnyFileOfAHomeIsDamagedShortenedOrDeleted`, `TestDamagedTentativeWritesAreSalvaged`, and a story of `TestPowerIsCutAtAnySync`.
