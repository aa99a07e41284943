# A server that was low on disk kept its hold in force

**Found by** the review of cut-off camps at 28fc2a94. Other sites were refused free units for as long as the disk was low.

**Cause.** The server waited to see its backlog commit, and takes no commits.

**Fix.** Its parent tells it what to answer. The answer lists the backlog, and the rules check that this has committed.

**Test.** `replica.TestAServerThatIsLowOnDiskAnswers`.
