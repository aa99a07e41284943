# A revocation named nobody, or the wrong laptop

Found by the reviews of the user's documents and of the operator's tools at 28fc2a94. `revoke name e41` was applied and left `e41@ridge` alone, as did `revoke token` with a machine's key. At an office `revoke replica e41` shut out another camp's e41. Revoking one's own name succeeded and exited 6.

**Cause.** The commands sent what was typed, and resolved a short name among only the keys that the replica had met.

**Fix.** All three check the target against the replica's keys, its census, the tokens that this machine has issued, the owners of bookings and the last 20,000 commits, and refuse with the candidates. A short name means only the replica's own site. An id that is wholly unknown is sent with a warning, because no replica hears of a token before it writes, and a lost one must be revocable. Revoking one's own token takes `--force`.

**Test.** `TestARevocationNeedsOneKnownTarget` in `cmd/emberline`.

**A name could still hit a replacement.** We then let only the machine that had enrolled a name revoke by it, and only if it had given that name once and had replaced no server itself. Two cases were left: a server under a new name whose predecessor was enrolled elsewhere, and an office that enrols a namesake of a laptop which a dark camp had enrolled. Enrolments are in no log, so each further mark would only have moved the gap.
Now a name revokes only a voter of the roster. For any other machine the refusal gives the command with the key, and says when it was enrolled here and whether it is linked. That costs a second command, and the marks of succession are gone (35 lines). `TestANameIsRefusedWhereNobodyHasHeardOfThePredecessor` in `lab/e2e` has the office's case.
