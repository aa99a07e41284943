# An emptied voter removed another for a revoked token

Found by the second review of the operator's tools at 28fc2a94. The request came before the voter had caught up, and the primary carried it out.

**Cause.** The token was judged once, by a folder that lacked the revocation.

**Fix.** A voter passes such a request on only once it has caught up, and judges the token each time that it asks.

**Test.** `TestAnEmptiedVoterRemovesNobodyForARevokedAdministrator` in `internal/commit`.
