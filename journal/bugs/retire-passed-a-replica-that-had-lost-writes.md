# `retire` passed a replica that knew of lost writes

**Found by** a tester (a model) of the operator's tools, at release 0.4.0. A camp's `data` was moved, and the replica started empty. It wrote `data/writes.lost`, but `status` said that commits were flowing, and `replicas --problems` had nothing. `retire` then said to delete the home, which had the only copy of a booking.

**Cause.** Only a backup looked at that file, and camps need no backups.

**Fix.** While the file stands the replica raises an alarm and reports the trouble `salvaged`, which voters of 0.4.0 know too. `retire` refuses.

**Cost.** The alarm also goes off while the write is on a laptop that is off, and ends by itself when that returns. The judges of `check` and of `torture` took any such alarm for a fault. They now allow this one, alone, at a replica that has been wiped or restored.

**Tests.** `node.TestRetireRefusesAFolderThatHasLostWrites` and `e2e.TestNoBackupReplacesTheLastCopyOfAWriteThatWasWiped`.
