# A view took two different writes under one id for copies of one

Seeds 441115 and 441210 of `emberlab sim --mixed` at d1ded3e9 showed this. Both pass there with the fixes alone.

## A write that lost its id went untold

**Cause.** A view runs every write whose id is taken as a duplicate, and a duplicate `seen` recorded nothing. If it was a different write, its crew went by marks that the view had never met.
A dispatcher's book for a crew was likewise not told, if the write that had won its id had the same slots or was no book.

**Fix.** A tentative view records such marks as open answers that replace nothing, as the primary does for a conflict. A book for another passes as a copy only if its author made the row.
We did not have the view compare the two bodies, because a camp has neither the body nor the hash of a committed write.

**Cost.** A true second copy of a `seen` lists its booking until it commits, if that has changed since the mark. **Test:** `TestAViewTellsOfAWriteThatHasLostItsID`.

## A receipt made another write's effect final

**Cause.** Any successful receipt could go on top of any successful tentative write with its id. That one's effect stayed, under an id that now had a commit, so a tentative revocation read as committed.
The other way round, a final revocation, hold or service window was skipped as one that the view had made already.

**Fix.** The overlay keeps sums of such a write's name and of what it is about (`state/early_subject.go`). A receipt goes on top only if one of them is the same, and for a revocation the second. Any other waits for the next rebase.
A flag on each revocation would have mended only the first half.

**A wrong guess.** We first compared the subjects alone. In `TestReceiptsOnTopOfTentativeWritesAreShownTruly`, which has no two writes under one id, the view then lacked receipts 2,290 times, where 1,600 are allowed.

**Cost.** Eight bytes for each id in an overlay. **Tests:** `TestAResultGivesItsIDNoOtherWritesEffect`, `TestARejectedEditDoesNotMakeARevocationUnderItsIDFinal`.
