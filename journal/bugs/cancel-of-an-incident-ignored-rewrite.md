# `cancel --incident` ignored `--rewrite`

**Found by** the review of the clients at e9a4f496.

**Cause.** That path never read the flag.

**Fix.** The two together are refused.

**Test.** `TestCancelOfAnIncidentRefusesToRewrite`.
