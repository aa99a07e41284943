# A failover let every backlog in, and the voters stopped answering

**Found by** [the return of 58 camps](../a-machine-for-each-camp.md#all-58-camps-of-991-replicas). Two voters held 460,000 writes, and gave no status for 22 s.

**Cause.** The camps' replies to a failover lie behind their backlogs, so a voter that waited for replies took everything. It also looked at every waiting client after every block.

**Fix.** The voter reads on, but defers up to 16 MB of each camp's upload outside the log, and takes that through the admission (since replaced by [queues that always read on](../one-scheduler.md)). Looking at waiting clients gets a fifth of the lock at most (`node/await.go`). The run with 991 replicas has not been repeated.

**Cost.** Among thousands of waiting clients, one may hear of its commit up to a second later. A reply behind more than 16 MB waits until the voter has had no primary for 10 s. From then on it still takes everything, so that the writes have a second copy.

**Test.** `replica.TestAVoterReadsPastABacklogForTheCampsRepliesWithoutTakingIt` and `node.TestACrowdOfWaitingClientsTakesOnlyAShareOfTheLock`.
