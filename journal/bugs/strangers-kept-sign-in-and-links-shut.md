# Strangers could keep sign-in and new links shut

Found by the list of known limits at 28fc2a94. 300 wrong codes a minute refused every right one, and 1,024 idle connections held up every new link.

**Cause.** Each limit was one pool, which strangers could use up.

**Fix.** While the guesses are used up, new codes have 16 letters and need no limit. Dropping the common limit would have let many addresses guess short ones. A new connection now takes the place of the oldest from the busiest address.

**Test.** `TestSignInCodesLapseAndCannotBeGuessedAt` in `internal/api`, and `TestStrangersHandshakesPushOutOnlyEachOther` in `internal/node`.
