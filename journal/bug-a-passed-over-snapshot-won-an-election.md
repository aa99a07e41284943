# A snapshot that a restore had passed over won an election, and sound voters dropped their logs

xvoters-2. **Open** in part. Restored voters [take their term from their clocks](bug-a-learner-keeps-a-forgotten-proposal.md). If one restore went by a clock that was ahead, or a later one by clocks that were behind, the terms that the later one passed over are the higher.
A whole machine that was then put back to a snapshot from between the two had the newest log by Raft's rules, and was elected. The sound voters [took their own logs for the forgotten ones](bug-a-backup-that-a-restore-had-passed-over.md), and dropped them.
Commits that were only in those logs were lost. If its log began beyond their ends, they saw no contradiction at all, and it gave every later commit number out again.

Two things are mended. A voter that knows of no restore now keeps its log, and ignores that leader, until the leader has committed a marker without it. And a Raft snapshot that stands for fewer commits than a voter's log has committed counts as a contradiction.
The cost is a stall in place of the fork. `status` at a sound voter names the other machine, and commits go on once that is started on an empty folder.

What is left is a voter whose log has no commit since the later restore, or has yet to hear that one is final. It sees only a leader with later terms and a longer log, which is just what a voter sees that has been cut off for a while. There it must follow, and here it must not.
Only terms that are in order could tell the two apart, and restored voters have nothing but their clocks to order them by.

`TestSnapshotWithLaterTermsThatARestoreHasPassedOverLosesNoCommit` shows both mends, and its last part is expected to fail. The tests with random faults now also fail if any voter doubts or drops a log, since they never restore a majority. No message changes.
