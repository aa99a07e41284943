# `token list` called a working token revoked

**Found by** a tester (a model), on release 0.4.0.

**How it showed.** Under 0.3.1 a name was revoked and then given a new token. After the upgrade that token worked, but was listed as `revoked`, and `--good` left it out.

**Cause.** Release 0.3.1 did not note when it issued a token. The list took the missing time for one before every revocation. A line that a full disk had cut short in its time did the same.

**Fix.** Such a token's standing is `unknown`. `--good` and the "Still good" lines of `revoke name` keep it. The list also heeds every part of a revocation that names several things.

**Test.** `TestATokenOfUnknownAgeIsNotCalledRevoked` in `cmd/emberline`.
