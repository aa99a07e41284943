# A primary of release 0.1.0 let a voter be elected that lacked the camps' commits

voters-10. We saw it when `model/restored.pml` was given voters of 0.1.0. Commits from a camp are in no Raft log, so [a primary gives entries only to those that have them](restored-voters-could-still-fork-the-log.md). That release doesn't.
The mend of [voters-7](restored-voters-of-the-first-release-forked-the-log.md) therefore waited for every voter, but only before it answered a poll. A voter of 0.1.0 that had survived needed no answer, and was elected while the third was cut off.
The third then took its first entry, no longer counted as restored, was elected next, and gave those commit numbers out again.

A restored voter that has heard from one of 0.1.0 now also votes only once every voter has fetched the commits. `TestBesideTheFirstReleaseEveryVoterFetchesTheCampsCommits` shows it. No message changes.

The cost is a stall during an upgrade, if the primary dies while a voter is being refilled. It ends when that one returns, or with `voters remove --lost` (`TestBesideTheFirstReleaseARefilledVoterWaitsForNoLostOne`).
