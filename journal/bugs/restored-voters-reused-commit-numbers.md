# Voters that knew their folders to be old gave out commit numbers again

commit-1, voters-1. After a restore of the only voter, or of all, the mark made them refuse reads, but they elected a primary. One tender got two final bookings as commit 2, though a camp in reach had the first.
The guide's "Lost majority" did the same to the commits that only a camp still had (voters-1).

The group never looked at the mark. Now a voter abstains from elections while it is short of its mark, and also after a restore or an empty start until it has seen a primary.
If the others elect none for 2 s, all voters fetch what any replica in reach has, as before the removal of a lost voter, and only then elect (`internal/commit/restored.go`).
A mark alone was not enough: it lags, and under "Lost majority" it comes from a copy. So `restore` leaves a file in the history, which becomes a note that outlasts restarts.
A first version stopped abstaining once the voters in reach had fetched everything. A survivor that had been cut off meanwhile was then elected without those commits, so now each candidate must have taken part (`TestVoterThatMissedTheGatheringIsNotElectedUntilItHasCaughtUp`).

`TestVotersThatKnowTheirFoldersAreOldGiveNoCommitNumberOutAgain`, `TestRestoredVotersWithoutMarksFirstAskTheCamps`, `TestLostMajorityKeepsTheCommitsOfACampInReach` and `TestRestoredVotersTakeTheirCommitsBackFromACamp` show it.
Such voters take at least 5 s to commit again, and wait for good if nobody has the marked commits, or a server claims commits that it doesn't deliver. Commits that come from a camp lack their hashes.

This fix left three ways to a fork, which [were mended later](restored-voters-could-still-fork-the-log.md).
