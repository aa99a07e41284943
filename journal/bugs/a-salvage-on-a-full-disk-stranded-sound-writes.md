# A salvage on a full disk left sound writes stranded

**Found by** the review of the operator's tools at 53f83f69. They read 404, their slots were given away, and only another restart sent them.

**Cause.** Without room for the copies, the gap was given up as if it had been bridged.

**Fix.** The start waits for room, and serves no reads until then.

**Test.** `replica.TestStrandedWritesWaitForRoomAndThenCommit`.
