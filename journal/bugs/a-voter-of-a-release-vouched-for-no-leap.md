# A passed-over snapshot was elected when only a voter of 0.1.0 had the later leap

xvoters-9. A second reader of the mend of [xvoters-2](a-passed-over-snapshot-won-an-election.md) found it. After two restores and a wrong clock, one voter of three is put back to a snapshot from between them.
The second runs 0.1.0, and the third has missed the entries since the second restore. Nobody vouched for that leap, since 0.1.0 names none. So the snapshot was elected, and gave commit numbers out again.

An answer does say up to which term the leaps are unknown. If the latest log has leapt over that term, and has no leap that led to it, no floor is taken from it now.
That also covers a voter of today whose log was compacted by 0.1.0. `commit.TestPassedOverSnapshotWhoseOnlyWitnessRunsTheFirstRelease` fails without it. The model has no voters of 0.1.0, and so doesn't check this.

No message changes. But 0.1.0 doesn't say what it has committed, so a leap that it holds uncommitted counts too, and can [stop commits](a-sound-voter-of-a-release-was-taken-for-passed-over.md).
