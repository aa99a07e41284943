# A mistyped key or token id was revoked, with exit 0

**Found by** the review of the fixes for revocations.

**Cause.** No replica hears of a token until it writes, so an unknown id may be right, and got only a warning.

**Fix.** It is refused without `--force`, as an unknown name is.

**Test.** `TestARevocationNeedsOneKnownTarget` in `cmd/emberline`.
