# Restored voters used their forgotten terms again, and a learner committed a proposal of the past

restore-2, voters-5. A majority of the voters was restored while a learner was away with a proposal that had never committed. They came to that proposal's term again, wrote past its place, and elected once more.
The new primary sent only what followed the learner's log, so the learner [had nothing to compare](a-learner-that-missed-a-restore-went-astray.md). It applied the proposal, and showed results as final that were not (restore-2).
Beacons are ordered by their terms too. So after such a restore a laptop ignored the new ones, and backed off from its honest server for bringing none (voters-5).

Both had one cause, and the mend is that no term is used twice. A restored voter that has fetched the camps' commits leaps before it votes: to the time of its start in seconds, times 2^20, plus 2^16 and a random number below 2^20.
Every majority then has one that has leapt. The time keeps successive restores in order. If a clock is wrong, chance still keeps the terms apart, but for a few times in a million. But their order is lost. Beacons go by that, and so did [elections beside an old snapshot](a-passed-over-snapshot-won-an-election.md).
Learners and laptops of release 0.1.0 gain as much, since no message changes.

`TestLearnerThatMissedARestoreAndAnElectionKeepsNoProposalOfThePast`, `TestLearnerThatMissedARestoreAndElectionsAppliesNoProposalOfThePast`, `TestRestoredVotersUseNoTermAgain` and `TestLaptopBelievesTheBeaconsOfRestoredVoters` show it.
A voter that is away never had the trouble, because restored ones wait for its answer (`TestVoterThatMissedARestoreAppliesNoProposalOfThePast`).

It costs terms of 16 digits in the logs, and may cost one more election. Voters that don't know that they were restored don't leap; that is [the limit](../../spec/limits.md#voters-and-thieves) of whole machines.

A first attempt skipped a random number of terms. A later restore then set the beacons far back, and a voter that came late deposed the primary. Now a voter leaps only while a majority says that it has no primary.
We also weighed having a learner drop what it has not committed. But it may have been promoted without knowing, and then those entries have counted toward a majority.
