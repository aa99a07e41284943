# Writes were acknowledged into a deleted folder

**Found by** the check against other systems' bug reports at 28fc2a94.

**How it showed.** A camp answered `booked` 15 s after its data folder had been deleted. With only `LOCK` deleted, two replicas could share a folder.

**Cause.** A sync of an open file succeeds even if that has lost its name.

**Fix.** After each sync the store checks that its log, the lock and the label are still in place, and once a second that all its tables are. Otherwise the replica exits. Checking the folder alone would miss one that is deleted file by file.

**Tests.** `TestNothingIsFlushedIntoAFolderThatHasGone`.
