# Two dispatchers cancelled both halves of a double

**Found by** a tester, a model, in Chromium.

**How it showed.** Each took the other's half for the one that stays. The crew had no unit, and no request was listed.

**Cause.** A cancel could name only its own booking's version.

**Fix.** A cancel or a release can name the other half's too; see [the design](../writes-that-check-what-was-seen.md). On the command line that is `--keeping`.

**Test.** `TestEndingHalfOfADoubleNeedsTheOtherHalf`, `TestCancellingHalfOfADoubleNeedsTheOtherHalf`.
