# A cancel that first met a stopped replica was repeated as a release

**Found by** the review of the clients at 53f83f69. The booking stayed active, and its request filled.

**Cause.** At level 3 the command sends a release, to keep worked hours. Without a status it assumed that level, and a repeat must be the same write.

**Fix.** Without a status, the cancel of a running booking is not sent.

**Test.** `e2e.TestACancelThatMetNoReplicaIsStillACancel`.
