# A lack of bytes, inodes or descriptors ended a replica

**Found by** the review of one replica's storage at 28fc2a94, and the check against other systems' bug reports at 28fc2a94.

**How it showed.** A busy replica exited when its disk filled within a second, ran out of inodes, or when pages had taken all its descriptors. Without inodes it could not start again.

**Cause.** Any failure to write halted the store. Only the free bytes were watched, once a second.

**Fix.** Such an operation waits and is tried again, while new writes get 507. A store that has no room to open can still be read. Clients never get the last descriptors. See [the design](../disk-errors.md).

**Tests.** `TestAFlushWaitsOutAnyLackOfRoom`, `TestAFolderOnAFullDiskIsReadAtOnceAndWrittenWhenThereIsRoom`, `TestConnectionsLeaveDescriptorsForFiles`.
