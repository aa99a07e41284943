# A slow link failed every long answer

**Found by** the review of the clients at 28fc2a94, and the review of the code.

**How it showed.** At 400 kbit/s, `export` never succeeded.

**Cause.** The Go and TypeScript clients, and the replica, each had one deadline for a whole answer.

**Fix.** Each renews it as bytes move.

**Test.** `TestAnAnswerMayTakeLongIfItKeepsComing`, `TestALongAnswerGetsMoreTimeAsItIsTaken`.
