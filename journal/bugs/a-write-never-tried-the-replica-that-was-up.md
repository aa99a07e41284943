# A write never tried the replica that was up

**Found by** the review of the clients at 28fc2a94.

**How it showed.** While the same client was reading, a write spent all six tries on a silent office.

**Cause.** One shared counter chose the replica for every attempt of every call.

**Fix.** In all three libraries it chooses only where a call starts.

**Test.** `TestAWriteTakesTheReplicasInTurnWhateverAReadFinds`.
