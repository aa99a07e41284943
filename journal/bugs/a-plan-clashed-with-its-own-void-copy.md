# A plan clashed with its own copy from a revoked replica

**Found by** the simulation, with `--mixed --plans` and seed 105.

**How it showed.** A plan that was sent again at a sound replica got 409 for the id of its first step.

**Cause.** A waiting write of a revoked replica was passed over for the plan's own id, but not for those of its steps.

**Fix.** Both ask one function.

**Test.** `TestAPlanIsTakenAgainWhileARevokedReplicasCopyWaits`.
