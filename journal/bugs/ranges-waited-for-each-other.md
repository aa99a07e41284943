# Two camps' ranges waited for each other

**Found by** [the eighth long fault run](../fault-runs.md#the-eighth-run-of-30-minutes), which took 147 s where the links needed 102.

**Cause.** By reading, there were two. Camps whose tails differ cut different ranges, and each can skip a part for the other's, so that both wait at the receiver. And two camps that had both been asked for a range were both told to skip it when they asked again. Either could last for a sender's 10 s of patience.

**Fix.** The receiver merges ranges that need only each other into the tentative order (`antientropy/untangle.go`). An answer replaces the last one about the same writes. The long run has not been repeated.

**Only weighed.** Letting a sender skip only the start of a range allows no cycle. But a camp with its own writes among the shared ones would then skip nothing.

**Test.** `antientropy.TestRangesThatWaitForEachOtherAreTakenInTheTentativeOrder` and `TestTwoCampsDoNotBothSkipARangeForTheOther`.
