# A start spent the reserve on the shelf

**Found by** a review (by a model), and shown on a small disk. With 12 MiB free and a reserve of 32, a start wrote a shelf of 11 MiB, and the next booking got 507.

**Cause.** Of the two users of a spill file, only the working copy of a backlog looked at the reserve.

**Fix.** The spill file looks before each write, and keeps in memory what would come within 16 MiB of the reserve.

**Cost.** On a low disk the shelf takes memory instead, which was 16 bytes a commit in that run.

**Test.** `store.TestASpillFileLeavesTheReserveAlone`.
