# After an outage of the voters, the office took a slot that a camp had covered

**Found by** the review of the documented limits at 28fc2a94. The guide allowed it, as a `gap`.

**Cause.** A voter that starts listens for 15 s before it puts a silent camp's hold in force, and committed other writes meanwhile.

**Fix.** A primary that is new, or wakes from a pause, decides nothing while a silent site has a dormant hold. Its switches then open the first round. Only waiting is not enough, since the office's write has the earlier stamp.

**Cost.** After all voters have restarted, commits wait up to 15 s if a camp with a dormant hold is dark. An ordinary change of primary waits for nothing, since voters share their word of the camps. Putting the holds in force at once would reject other sites' bookings for good, beside camps that are only slow to dial.

**Test.** `replica.TestANewPrimaryPutsASilentCampsHoldInForceBeforeAllElse`.
