# Revoking a voter dropped a camp's write

Found by the review of the known limits at 28fc2a94. A write went from one camp through a cut-off voter to another camp. The first camp was destroyed and the voter revoked with `--issued`, and the second camp deleted the only copy.

**Cause.** A voter threw the origin's signature away and signed in its place.

**Fix.** A voter keeps each signature that it gets and passes it on, and a voter without a primary is sent them all. [The design](../writes-of-revoked-replicas.md) says what is left.

**Test.** `TestACampsWritesOutlastTheVotersThatPassedThemOn` in `internal/origin`.
