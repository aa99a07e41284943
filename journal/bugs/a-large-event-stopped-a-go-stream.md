# An event of over 1 MiB would have stopped a Go stream for good

**Found by** the review of the clients at 28fc2a94, by reading. The largest plan's result that it made was 908 KB.

**Cause.** The stream ended at such an event, and resumed just before it.

**Fix.** An event may be as long as any other answer.

**Test.** `TestAnEventMayBeOverAMebibyte`.
