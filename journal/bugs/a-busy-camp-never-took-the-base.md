# A busy camp never took the base

**Found by** the review of storage at 28fc2a94.

**How it showed.** A camp that had been away during an archive got no commit for as long as its crews kept writing to a slow disk.

**Cause.** The replica waited for a moment with no unsaved write before it started again, and one arrived during each sync.

**Fix.** It waits only for the writes that it had when the base became due. The shell saves the rest as it stops.

**Test.** `TestANewSeasonDoesNotWaitForWritesThatKeepComing`.
