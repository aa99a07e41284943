# A voter from a backup that an earlier restore had passed over never caught up

voters-6. All voters were once restored from old backups. Later one of them was restored from a newer backup, or a snapshot of its machine, that was made before that first restore.
It had committed places in the Raft log that the others had since used again. It acknowledged those places without holding the primary's entries, and refused all that followed. While the primary's log was the shorter, each answer ended the link.

Only [learners](a-learner-that-missed-a-restore-went-astray.md) looked for such a contradiction. Now every member does, in snapshots too, and also where it has cut its own log back. It then drops its Raft log, keeps its commits, and counts as restored.
A voter that knows of no restore [first has the leader prove its majority](a-passed-over-snapshot-won-an-election.md).
All this rests on [no term being used twice](a-learner-keeps-a-forgotten-proposal.md).

`TestVoterFromABackupThatARestoreHasPassedOverCatchesUp` shows it. No message changes.
At first the log was left empty, and two such voters of three then refused to go on. It now keeps the founding entry (`TestMostVotersFromBackupsThatARestoreHasPassedOverCatchUp`).
