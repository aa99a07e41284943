# A snapshot that a restore had passed over could undo the first commits after that restore

voters-11. The mend of [xvoters-2](a-passed-over-snapshot-won-an-election.md) relied on a voter that no longer counts as restored, and its model put no snapshot back before there was one. But commits are made sooner.
If the new primary was put back just then, nobody vouched for the leap, the snapshot was elected, and those commit numbers were given out again. There were two ways.

A voter that had acknowledged a proposal, and had yet to note that it had caught up, didn't vouch, and dropped its log on a leader's word. It now stands by a committed leap like any other voter.
`TestPassedOverSnapshotUndoesNoCommitOfVotersThatStillCountAsRestored` and `TestRestoredVoterKeepsALogWithACommittedLeap` show it.

And the primary's first entry commits the proposals at the end of the restored log, when only the primary knows that the leap is committed. So it now makes a second entry, which tells a majority, and nothing is applied until that is committed.
`TestPassedOverSnapshotUndoesNoCommitThatCameWithTheLeap` and `TestNothingIsFinalAfterARestoreUntilMostDisksVouchForTheLeap` show it. A primary of 0.1.0 doesn't wait.

[`model/passed.pml`](../../model/README.md#with-logs-that-a-restore-has-passed-over) now puts snapshots back from the first election on, and forks without either rule.

The first commit after a restore takes one more round. Once a log has leapt, a new primary makes no marker until its first entry is committed.
If there is no primary, a voter that is knowingly restored from a passed-over backup now stalls the others even when the clocks were right, as a snapshot did already. No message changes.
