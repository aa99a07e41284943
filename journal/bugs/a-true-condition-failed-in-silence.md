# A condition that was true of a resource failed it in silence

rules-10. A condition was accepted up to an estimate of 50,000 units, but was stopped at 5,000 on a candidate, and that counted as false.

Both limits are now 50,000, so such a condition mostly gets its right answer. If it still runs out, as long patterns can, its search ends there with `too_costly`, and doesn't pass on to a resource that is further away.
`TestATrueConditionNeverFailsInSilence` shows both. A write can overshoot its budget by one evaluation, which is now 5 ms at most.
