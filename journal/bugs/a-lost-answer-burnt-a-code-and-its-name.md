# A lost answer burnt a code and its name

**Found by** a tester (a model) that tried other products' bug reports on release 0.4.0.

**How it showed.** A truck's link dropped during `join`. The same command was then refused, since the code was used up. So was a new `invite`, since the name was enrolled under a key that no machine had.

**Cause.** `join` made a new key for each try, and the inviter kept nothing of a used code.

**Fix.** `join` saves a random key for the code before it asks, so a repeat has the same key. At first one seed served all codes, which [gave copies of a disk one key](copies-of-an-image-joined-with-one-key.md). The inviter saves each answer, and gives it again to the same code and key.

Signing afresh for a repeat would have been shorter, but would hand a new token to a machine whose token has been revoked. The saved answer is sealed with the code, so the inviter's disk still holds no token.

**Cost.** An enrolment writes one more file, in `identity/answers`, which release 0.4.0 ignores. A repeat needs this release at both ends.

**Test.** `TestALostAnswerIsGivenAgainToItsOwnKeyOnly` in `internal/enrol`.
