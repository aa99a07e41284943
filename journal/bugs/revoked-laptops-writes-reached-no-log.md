# A revoked laptop's writes reached no log

Found by the review of the known limits at 28fc2a94. It went on answering `booked` after its status said that it was revoked, and those writes never had a result.

**Cause.** Peers read nothing from a revoked replica, and accepting a write did not look at the refusal.

**Fix.** It hands its writes in to a voter, they are rejected without taking their ids, and it answers `pending` once a server has turned it away. [The design](../writes-of-revoked-replicas.md) has the options.

**Test.** `TestARevokedLaptopHandsInItsWrites` in `internal/lab/e2e`, and `TestARevokedReplicasWriteLeavesItsIDFree` in `internal/booking`.
