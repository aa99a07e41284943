# The look for warnings delayed the answer `booked`

**Found by** a fault run, and traced by a tester (a model) at 6c765525.

**How it showed.** With 0.7 s for each sync, a single write took 0.7 to 1.4 s longer than a batch of one.

**Cause.** The warnings were found by an ordinary read after the write. That took another turn at the lock, waited until the latest commits were synced, and could wait among the long reads.

**Fix.** They are found in the step that makes the answer, within one turn's work, and are left out beyond that.

**Tests.** `TestReportsWarnedWritesAndStreamsDoNotWaitBehindLongReads` shows the wait in the queue. The wait for the sync was shown only by the tester's script, on a slowed disk.
