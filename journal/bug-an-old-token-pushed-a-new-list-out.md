# An old token pushed a session's latest pending writes and vouchers out

token-1. An attack on the mend of [check-6](bug-keep-did-not-hold-a-retry-elsewhere.md) showed it. A batch replaced the token's whole list of pending writes with `keep`, while another write of the session was under way.
That write's token brought the old list back, and the join dropped the new one. A retry could then be shown what its first copy would not keep. Vouchers are joined in the same way, so a cover could be [lost to its retry](bug-cover-lost-to-its-own-retry.md).

**Cause.** Of two lists with nothing in common, the join took the one whose token had a later write for the newer.

**Fix.** A token counts what it has dropped from each list, and the list with the higher count is the newer. The two tests `TestAnOverlappingWriteLeavesAFullBatchOf…` in `internal/replica` fail without that, as does `api.TestTokensSayWhichOfTwoListsIsTheLater`.

**Cost.** A new part of the token, of about three bytes, once a session has dropped something. Counts order only the tokens of one session. If those of two unrelated sessions are joined and a list overflows, the one that has dropped less loses its items first.
