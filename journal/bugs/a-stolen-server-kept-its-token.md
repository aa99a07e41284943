# A stolen server that was revoked in its dark camp kept its token

**Found by** a tester (a model), in 5 of 5 runs. Release 0.4.0 does the same.

**How it showed.** `revoke replica KEY --issued` ran at a laptop that the stolen server had enrolled. The server's own token made final bookings after the return.

**Cause.** The command sent the key first. That shut out the laptop which took the writes, so the second write, for the token, was rejected.

**Fix.** The token goes first, unless it is the caller's own.

**Test.** `TestAStolenServerThatIsRevokedAtItsOwnLaptopLosesItsToken`.
