# History stopped at a camp's 410

**Found by** the review of the clients at f0f7bf1d.

**How it showed.** With a camp and then an office in its list, `history` always failed.

**Cause.** Every 410 counted as a refusal.

**Fix.** For the log and histories, all three libraries ask each replica once.

**Test.** `TestHistoryFindsTheVoterAmongItsURLs`.
