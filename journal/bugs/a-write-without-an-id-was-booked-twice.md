# A write without an id was booked twice at an archive

**Found by** the review of storage at 28fc2a94.

**How it showed.** One request got two units, if its sync outlasted the round trip to the primary as the replica took a base.

**Cause.** After the start, a write that had committed was taken for lost, and was accepted again under a new id.

**Fix.** A committed copy counts as kept, and a call keeps the ids under which it was first accepted.

**Test.** `TestWriteWithoutAnIDKeepsItsFirstAcrossAStart`.
