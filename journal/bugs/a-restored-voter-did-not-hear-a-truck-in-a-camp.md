# A restored voter did not hear a truck that stood in a camp

**Found by** seed 7100168 of `emberlab sim --trucks`, at 39164aec.

**How it showed.** Cold voters waited for good for a truck, though it dialled one of them every few seconds.

**Cause.** That voter had been restored. The others told it of the truck with the site at which it stood, so it took the truck for a camp's laptop, and reported no visit. The others still knew it as a site of its own, and waited.

**Fix.** Voters tell each other that such a replica is a lone one.

**Test.** `TestAWipedVoterLearnsThatATruckInACampIsATruck`.
