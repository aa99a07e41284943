# A learner that misses a restore and a later election can commit a proposal of the past

restore-2. **Open.** A majority of the voters is restored while a learner is away with a proposal that never committed. They come to that proposal's term again, write past its place, and elect once more.
The new primary sends only what follows the learner's log, so the learner [has nothing to compare](bug-a-learner-that-missed-a-restore-went-astray.md). Unless it has fetched the real commits first, it applies the proposal, and shows results as final that are not.
`TestLearnerThatMissedARestoreAndAnElectionKeepsNoProposalOfThePast` shows the entry that it keeps. To avoid it, have every learner running during a restore, or start it on an empty history afterwards.

One attempt had restored voters skip a random number of terms. That ended the fork, but beacons are ordered by their terms, which a later restore would then set far back, and a restored voter that came late deposed the primary. It was undone.
