# A snapshot that a restore had passed over won an election, and sound voters dropped their logs

xvoters-2. Restored voters [take their term from their clocks](bug-a-learner-keeps-a-forgotten-proposal.md). If one restore went by a clock that was ahead, or a later one by clocks that were behind, the terms that the later one passed over are the higher.
A whole machine that was then put back to a snapshot from between the two had the newest log by Raft's rules, and was elected. The sound voters [took their own logs for the forgotten ones](bug-a-backup-that-a-restore-had-passed-over.md), and dropped them.
Commits that were only in those logs were lost. If its log began beyond their ends, they saw no contradiction at all, and it gave every later commit number out again.

A first mend had a voter that knows of no restore keep its log, and ignore that leader, until the leader has committed a marker without it. That helped only a voter that could see the contradiction.
We thought that the rest needed terms that are in order. But it is enough to see that two logs have come through different restores, and then to wait.

So a log now keeps its *lineage*: each term that its entries have leapt to. Raft snapshots and the answers to a poll carry it. No voter takes a floor from a log that lacks a leap which another has committed, so that log never enters an election.
A restored voter counts as restored until its disk says that the leap is committed. Beside a primary, the voter that was put back drops its log and its term when it gets its marker.
A snapshot that lacks a voter's committed leap is a contradiction too, which covers a machine that was put back in the middle of the restore, or that runs 0.1.0.

`TestSnapshotWithLaterTermsThatARestoreHasPassedOverLosesNoCommit` and the other tests in `lineage_test.go` show it, and [`model/passed.pml`](../model/README.md#with-logs-that-a-restore-has-passed-over) forks without the rule.

The cost is a stall. Without a primary, no voter that starts beside such a snapshot goes on until that machine is started on an empty folder, even if the clocks were right. `status` names both sides, since only an administrator knows which was put back.
Once a log has leapt, an answer has a tail that 0.1.0 is not sent, and a Raft snapshot a field that 0.1.0 discards. A leap costs one more sync.

Voters of 0.1.0 keep no lineage. One of them that is put back can still commit with a voter that has no entry from after the second restore, or that runs 0.1.0 too.
The others might keep it out by polling it before they answer its own poll. We have not built that, since it takes two restores and a wrong clock before one upgrade is through.
