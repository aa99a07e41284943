# A reset or a new token let an old edit win

**Found by** the review of the clients at f0f7bf1d.

**How it showed.** An amend that waited in a dark camp undid a later, final one from the same home.

**Cause.** Both gave the home a new `CLIENT`, and only that ordered the two.

**Fix.** The tokens of one name count on together, and a reset keeps the `CLIENT` while an edit is unanswered.

**Test.** `TestEditsKeepTheirOrderAcrossTokensAndAReset`.
