# A replica with a new disk served reads half way through catching up

**Found by** the independent check at 28fc2a94, with seed 592438.

**How it showed.** Once its link dropped, it answered 404 for a booking that it had shown as final.

**Cause.** What it had to catch up with was kept with the link, and it had no mark.

**Fix.** A replica that starts old or empty saves the highest commit that its peers expect, and serves nothing short of that (`refill.go`). A voter's word or a beacon holds until a primary is seen to have less. Anybody else's lapses once the replica has caught up with a peer that serves reads, and a laptop's counts only after it has brought commits. Deleting the mark ends the wait.

**Test.** `TestEmptyFolderServesNothingShortOfWhatItWasToldOf` and `TestRefillEndsWithoutCommitsThatWereGivenUp`.
