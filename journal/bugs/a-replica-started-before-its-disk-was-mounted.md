# A replica started before its disk was mounted

**Found by** the check of an earlier attempt at the disk's fixes.

**How it showed.** It made a new folder under the mount point, and acknowledged writes that the mount then hid.

**Cause.** A missing disk looks like a wiped folder, which must rejoin by itself.

**Fix.** If the folder is on another disk than the key, `identity/disk` records the mount point, and a start without that mount is refused. Before the very first start nothing is known.

**Tests.** `TestAReplicaDoesNotStartWithoutTheDiskOfItsFolder`.
