# A voter stayed for good in a force that had ended

**Found by** `emberlab sim --rebuild`, seed 124 at 51041fb6. The other voters committed, but the one that had directed the force went on saying that an election was being forced, and kept the old list of voters.

**Cause.** It ran slowly, and heard of the new roster before it heard from the new primary. It took that primary for failed, and began again under a later provisional roster. A provisional roster lasts as long as there is a leader, who is expected to log it. This leader had never heard of it.

**Fix.** A voter drops its provisional roster when a leader speaks to it under an earlier one.

**What is left.** In that race the command may say that another voter follows a primary, though it was its own force that gave one.

**Test.** `commit.TestAProvisionalRosterEndsAtAPrimaryThatWasElectedWithoutIt`.
