# A relayed backlog stalled the relay's own crews

**Found by** the review of the links at 28fc2a94. Their bookings waited up to 39 s, and had taken 0.6.

**Cause.** Only voters paced a backlog. And writes go up in the order of their stamps, so each relayed write passed the relay's own.

**Fix.** A relay admits 4,096 writes more than it has seen commit in 2 s. It also stops at 1,536 until it has sent its parent all that it holds. The longest wait was then 5.9 s, on a busy machine.

**What failed.** Admission alone, with a window of 16,384, left a wait of 27 s. The queue was short but never empty, so the newest stamp never came up. With the second rule and that window it was 8.7 s.

**Cost.** A relay that is itself far behind sees those commits late, and so relays more slowly until it has caught up.

**Test.** `replica.TestACampRelaysABacklogOnlyAsFastAsItCommits`.
