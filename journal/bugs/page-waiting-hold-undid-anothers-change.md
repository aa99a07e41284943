# A waiting change of a hold overwrote another dispatcher's

**Found by** a review of [the earlier fix](page-hold-undid-anothers-change.md).

**Cause.** The page merged the two changes when the form was sent, but the write could then wait for hours. `put_hold` has no version.

**Fix.** The outbox reads the hold before each attempt. If that has changed, and the write is not stored, it merges again under a new id. It doesn't bring back a hold that has been ended. A change that this replica has not heard of is still overwritten.

**Test.** `demo.TestHoldChangeThatWaitsKeepsAnothersChange`.
