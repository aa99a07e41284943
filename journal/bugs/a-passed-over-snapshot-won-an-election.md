# A snapshot that a restore had passed over won an election, and sound voters dropped their logs

xvoters-2. Restored voters [take their term from their clocks](a-learner-keeps-a-forgotten-proposal.md). If one restore went by a clock that was ahead, or a later one by clocks that were behind, the terms that the later one passed over are the higher.
A whole machine that was then put back to a snapshot from between the two had the newest log by Raft's rules, and was elected. The sound voters [took their own logs for the forgotten ones](a-backup-that-a-restore-had-passed-over.md), and dropped them.
Commits that were only in those logs were lost. If its log began beyond their ends, they saw no contradiction at all, and it gave every later commit number out again.

A first mend had a voter that knows of no restore keep its log, and ignore that leader, until the leader has committed a marker without it. That helped only a voter that could see the contradiction.
We thought that the rest needed terms that are in order. But it is enough to see that two logs have come through different restores, and then to wait.

So a log now keeps its *lineage*: each term that its entries have leapt to. Raft snapshots and the answers to a poll carry it. No voter takes a floor from a log that lacks a leap which another has committed, so that log never enters an election.
A restored voter counts as restored until its disk says that the leap is committed. Beside a primary, the voter that was put back drops its log and its term when it gets its marker.
A snapshot that lacks a voter's committed leap is a contradiction too, which covers a machine that was put back in the middle of the restore, or that runs 0.1.0.

`TestSnapshotWithLaterTermsThatARestoreHasPassedOverLosesNoCommit` and the other tests in `lineage_test.go` show it, and [`model/passed.pml`](../../model/README.md#with-logs-that-a-restore-has-passed-over) forks without the rule.

The cost is a stall. Without a primary, no voter that starts beside such a snapshot goes on until that machine is started on an empty folder, even if the clocks were right. `status` names both sides, since only an administrator knows which was put back.
Once a log has leapt, an answer has a tail that 0.1.0 is not sent, and a Raft snapshot a field that 0.1.0 discards. A leap costs one more sync.

Voters of 0.1.0 keep no lineage. One of them that was put back could still commit with a voter that had no entry from after the second restore, or that ran 0.1.0 too. Even with right clocks it acknowledged places that it had committed in its own past.
So a voter whose log has committed a leap now polls one of 0.1.0 before it answers that one's poll. It stays silent unless the other log ends in the terms of that leap, or before both the leap's term and the last committed place.
`TestPassedOverSnapshotOfTheFirstReleaseGetsNoAnswer` and `TestPassedOverSnapshotOfTheFirstReleaseAcknowledgesNothing` show it.
Such a start takes 100 ms longer. A sound voter of 0.1.0 is kept out too, while it has a leap that the other has missed and there is no primary. `status` names it, and its upgrade ends the wait.
[A primary of 0.1.0 still let such a machine in](a-primary-of-a-release-lets-a-passed-over-snapshot-in.md), which is mended in part.
