# A handover could not finish if the heir took over 450 ms to acknowledge

**Found by** a tester (a model), on real processes at 6c765525.

**How it showed.** With 20 writes a second, and syncs of 1 s at the heir or a round trip of 600 ms, a clean stop of the primary used all its time and then ended like a crash. With two offices and dark camps, nothing committed after its start. `emberline handover` failed in the same way.

**Cause.** The primary held its proposals back for a fixed 450 ms, and each new try began behind the writes that had gathered. The election and the new leader's first heartbeat had fixed times too.

**Fix and cost.** [Each step waits for its answer](../waiting-for-answers-not-for-timers.md).

**Test.** `TestHandOverTakesOneElectionBesideASlowDiskOrOverAFarLink`, `TestFailoverTakesOneElectionThoughItNeedsASlowDisk`, `TestThePostDoesNotBounceBetweenASlowDiskAndSlowProcessors` and `TestPrimaryWhoseDiskHangsAfterBeingSlowHandsOver`.
