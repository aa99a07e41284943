# A failed revocation stayed in force

Found by the second review of the operator's tools at 28fc2a94. One that committed as a conflict, because its `CLIENT` was another name's, went on shutting its target out wherever it had waited.

**Cause.** A waiting revocation lapsed only once its id was taken, and such a conflict leaves the id free.

**Fix.** It also lapses once its author has been turned away from the id.

**Test.** `TestARevocationThatLosesItsClientLapses` in `internal/auth`.
