# A backup that was restored at a new machine was served as current

**Found by** the review of the operator's tools at 53f83f69.

**Cause.** To delete the mark is the operator's way to have a folder served as it is. A machine that has never run has no mark either.

**Fix.** The absence of a mark counts only once the restored folder has run with one.

**What is left.** That is noted a step after the mark is written. After a kill in between, the mark must be deleted a second time. `e2e.TestBackupHoldsEveryAcknowledgedWrite` failed twice under load with a kill just there, and now stops the replica as the guide says.

**Test.** `replica.TestBackupAtAMachineThatHasNeverRunIsNotServed`.
