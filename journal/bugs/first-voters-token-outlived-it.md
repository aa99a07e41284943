# The first voter's token outlived its revocation

Found by the review from the user's documents at 28fc2a94. After `revoke replica hq --issued`, the token in hq's home still took a backup and revoked the operator.

**Cause.** `revoke replica` revokes the tokens in the machine's name, and `init` names its token `admin`.

**Fix.** The root certificate now pairs the first voter's key with that token's id, and the command revokes both. Naming the token after the voter was the other way, but programs use ids that end in `.by=admin`. An older cluster has no such record, so there any voter that is revoked with `--issued` takes the tokens named `admin` with it, short of the caller's. That may cost a sound first voter its token, which the authority can replace.

**Test.** `TestTheFirstVotersTokenGoesWithIt` in `internal/lab/e2e`.
