# A keeper waited for a revoked thief's writes

**Found by** seed 8030371 of `sim --mixed` at e34086e2. A hold was never stood down, though the thief had been revoked.

**Cause.** A keeper answers once all the writes that it held have committed. One laptop held three that no other replica would take, so it never answered.

**Fix.** A keeper doesn't wait for the writes of a replica whose revocation has committed, since they can only be rejected.

**Test.** `replica.TestAKeeperWaitsForNoWriteOfARevokedReplica`.
