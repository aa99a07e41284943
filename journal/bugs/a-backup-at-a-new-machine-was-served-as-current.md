# A backup that was restored at a new machine was served as current

**Found by** the review of the operator's tools at 53f83f69.

**Cause.** To delete the mark is the operator's way to have a folder served as it is. A machine that has never run has no mark either.

**Fix.** The absence of a mark counts only once the restored folder has run with one.

**Test.** `replica.TestBackupAtAMachineThatHasNeverRunIsNotServed`.
