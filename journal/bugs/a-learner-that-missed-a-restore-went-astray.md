# A learner that was away during a restore stopped following, or committed a proposal of the past

restore-1. [A learner starts over](a-learner-could-not-follow-restored-voters.md) if its Raft log is longer than that of the restored voters. If it was away until theirs had outgrown its own, nobody noticed.
It then refused every entry, while the primary held it fit for promotion. And if the voters had come to the term that they had forgotten, it took its old entries for theirs.
One of those could be a proposal that had never committed, and the learner then applied it under a number that the voters had given to another write.

A learner now compares what a primary sends with what it holds. Another term in a place that it has committed, or other data under the same place and term, can't happen in Raft, so it starts over.
`TestLearnerThatMissedARestoreFollowsInAQuietCluster` and `TestLearnerThatMissedARestoreAppliesNoProposalOfThePast` show it. No message changes. [One case was left](a-learner-keeps-a-forgotten-proposal.md), and mended later.
