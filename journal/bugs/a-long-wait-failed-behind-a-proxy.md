# A long wait failed behind a proxy

**Found by** the reviews of the clients at 28fc2a94 and f0f7bf1d.

**How it showed.** `book --wait` ended in 504 behind nginx, and Node threw after five minutes.

**Cause.** One request asked for the whole wait.

**Fix.** All three libraries ask for 50 s at a time.

**Test.** `TestALongWaitIsAskedForInParts`.
