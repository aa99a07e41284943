# A revocation named nobody, or the wrong laptop

Found by the reviews of the user's documents and of the operator's tools at 28fc2a94. `revoke name e41` was applied and left `e41@ridge` alone, as did `revoke token` with a machine's key. At an office `revoke replica e41` shut out another camp's e41. Revoking one's own name succeeded and exited 6.

**Cause.** The commands sent what was typed, and resolved a short name among only the keys that the replica had met.

**Fix.** All three check the target against the replica's keys, its census, the tokens that this machine has issued, the owners of bookings and the last 20,000 commits, and refuse with the candidates. A short name means only the replica's own site. An id that is wholly unknown is sent with a warning, because no replica hears of a token before it writes, and a lost one must be revocable. Revoking one's own token takes `--force`.

**Test.** `TestARevocationNeedsOneKnownTarget` in `cmd/emberline`.
