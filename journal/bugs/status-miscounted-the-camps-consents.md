# `status` miscounted the camps' consents after an office had rebooted

**Found by** a tester (a model), in 6 of 6 runs. Release 0.4.0 does the same.

**How it showed.** One of two offices rebooted while one of three camps was dark. The other office said that going on takes the consent of 2 camps, and that 2 can give it. It offered only a force, though that camp's link would have done.

**Cause.** It counted the rebooted voters among those that would go on, since they were linked.

**Fix.** A voter that reports that it has yet to recover is not counted.

**Test.** `TestStatusCountsTheConsentsOfAnOfficeWhoseNeighbourHasRebooted`.
