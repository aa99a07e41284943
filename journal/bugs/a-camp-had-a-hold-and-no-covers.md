# A camp had a final hold and gave no covers

**Found by** seed 1 of `sim.TestPartsOfACampTakeTheSameCoveredSlot`, which cuts a camp off as soon as it has its hold.

**Cause.** `put_hold` named the camp's server as a keeper only if the accepting replica had been linked to it. Otherwise the server had to join, which takes up to a second and a round trip.

**Fix.** The put names a lone server that the replica has heard of or has just enrolled, without its key if need be. The server then joins to supply the key. Until then a voter finds the key in its census, so that a spare can't pass for it.

**Tests.** `replica.TestACampThatIsCutOffAsItGetsItsHoldCovers`, and the test above, which no longer waits for the join.
