# One plan with odd names stalled the primary

Found by the review of the rules at 28fc2a94. Searches whose tags were made of U+FDFA stopped commits for 8 s, and `units` over 2,000 bookings with such an incident for 15 s.

**Cause.** A name was folded anew at each step of a search and for each label that a count or a list met, and nothing counted that. A query could also bring a name of 4 MiB, which was folded under the lock.

**Fix.** Package fold remembers recent keys, so a write pays once for each of its names, and that counts toward its site's turn. A label's key is made once, by the write that brings it. Names in queries are bounded, and folded before the lock is taken. No result changes, so this holds at every rules level. Charging the search's budget instead would have left level 3 open. It costs up to 8 MiB, and a key for each label that is not ASCII.

**Test.** `TestOddNamesAreFoldedOnceAndCharged` in `internal/booking`, and `TestNoRouteFoldsAnEndlessName` in `internal/api`.
