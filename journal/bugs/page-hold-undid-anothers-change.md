# Changing a hold undid another dispatcher's change

Found by the review of the page as a dispatcher uses it, at 28fc2a94. A unit that the other had added was no longer held. The hold's note was lost as well.

**Cause.** A put replaces the whole hold, and the form sent it as it had been opened.

**Fix.** The user's own changes are applied to the hold as it is at the save, and the question names the other's. A change that waits, in the browser or at a cut-off site, can still overwrite a later one, since a put names no version (`TestHoldChangeThatWaitsKeepsAnothersChange`).

**Test.** `TestChangingAHoldKeepsAnothersChange` in `internal/lab/demo`.
