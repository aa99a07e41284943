# A large plan without an id cut its replica off for good

**Found by** the review of the core at 28fc2a94.

**How it showed.** It was acknowledged as pending. Every peer then ended each link at it, so nothing that the replica took afterwards committed.

**Cause.** Its size was checked under a short id. The steps' ids were then made from the real one, and the body was stored unchecked.

**Fix.** It is checked again once it has its id, as a peer would, and refused with 400. At a start, such a plan that is already saved is left out, and the writes behind it are [sent again](../stranded-writes.md). It could only have been rejected.

**Test.** `TestPlanThatItsIDsMakeTooLargeIsRefused` and `TestWritesBehindASavedPlanThatIsTooLargeAreSent`.
