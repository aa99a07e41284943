# Lists that nobody waited for held up trackers and event streams

**Found by** a tester (a model) at 6c765525.

**How it showed.** Thirty lists of warnings were asked for and given up. The replica worked on for 30 s, while `POST /v1/positions` waited and every crew's stream was silent.

**Cause.** The queue of long reads had no bound and heeded no context. A report of the whole fleet was a long read. A stream waited in that queue while it held the turn of all streams.

**Fix.** See [the budget of reads](../one-budget-for-reads.md). A report is looked up in brief turns and never queues. A stream gives up the turn before it queues, and sends its status and keep-alives meanwhile. The list of warnings skips the kind that is not asked for, and words only those on its page.

**Tests.** `TestALongReadEndsWhenItsClientHasGone`, `TestLongReadsWaitInABoundedQueueWhichTheyLeaveWithTheirClients`, `TestReportsWarnedWritesAndStreamsDoNotWaitBehindLongReads`.
