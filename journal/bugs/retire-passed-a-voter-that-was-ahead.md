# `retire` passed a voter that had the only copy of a final booking

**Found by** the test of the operator's tools at 53f83f69. The voters were restored and forced while one member was off. `retire` at that member said that its data could go. Started instead, it raised no alarm, and called the lost booking final.

**Cause.** The earlier fixes of both faults were for camps. A voter left the group in place of asking for the primary's commit, and did not watch for commits that the primary lacks.

**Fix.** Every replica asks before it retires, and every replica watches. A voter ignores the word of its own office, since a force gives up whole sites.

**Cost.** A voter that has been removed now needs a way to the primary to retire.

**Tests.** `node.TestARemovedVoterAlsoNeedsThePrimarysWordToRetire` and `replica.TestAVoterThatWasGivenUpAndReturnsAheadRaisesTheAlarm`.
