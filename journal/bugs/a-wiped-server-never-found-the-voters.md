# A wiped camp server never found the voters

**Found by** the review of the operator's tools at 28fc2a94.

**How it showed.** With the first voter down or retired, it said that no replica was in reach, and its bookings never committed.

**Cause.** The voters' addresses were only in the data folder, and its one seed was the voter that had invited it.

**Fix.** Each replica keeps the addresses of the voters and of its camp's servers in `identity/servers`, and uses them as further seeds.

**Test.** `TestWipedReplicaFindsTheVotersWithoutItsJoin`.
