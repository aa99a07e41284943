# A session waited for ever for a write that was never saved

xearly-2. A write goes into its session when it is accepted. If the replica stopped before the sync, the 503 handed back a token that named a write which no disk had, and every later read got 503 until a reset.
The same happened behind an ordinary answer, if the replica started over without the write and then accepted it again.

Such a write is now given up, as by a reset: the session's later changes still guard against it, but no read waits for it. The token keeps that one name if the write is really lost.
`node.TestASessionDoesNotWaitForAWriteThatWasNeverSaved` and `node.TestAWriteThatIsUnsavedAtAStartIsOnDiskOnceBeforeItsAnswer` show it.
