# One commit without a body hid the whole log

**Found by** the review of the operator's tools at 28fc2a94.

**How it showed.** After a restore had taken one commit back from a camp, `/v1/log` answered 410 for all before it, and `audit` executed none.

**Cause.** The limit for 410 was the highest commit without a body.

**Fix.** It is now the end of the first stretch without bodies. A later commit that lacks its own is served without `write`, and `audit` executes up to there.

**Test.** `TestOnlyTheFirstCommitsWithoutBodiesCountAsDropped`.
