# A calendar was told of a move only once

**Found by** the review of the clients at 28fc2a94.

**How it showed.** After a failed export, an event that had left `--during` kept its old time.

**Cause.** Only cancelled events were repeated.

**Fix.** Revised ones are too.

**Test.** `TestAnEventThatHasLeftTheSelectionIsRepeated`.
