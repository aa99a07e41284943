# A voter that started with a wrong date rejected a fallback for good

**Found by** the review of the documented limits at 28fc2a94. A lone voter restarted a week ahead, and a returning camp's booking for the day after tomorrow was rejected as `past`.

**Cause.** With no agreed time, and one other clock against its own, the primary went by its own.

**Fix.** It commits nothing until two clocks agree, and `status` names the two that differ. [The design](../time-of-a-write.md#holding-commits-back) has the cost. Keeping the agreed time on disk would not do: a voter that was off for a week reads the same disk.

**Test.** `replica.TestALoneVoterCommitsNothingWhileItsClockIsDisputed`. The rig's servers now tell the time as real ones do, and the lone voter of `FuzzReceive` has an honest server beside the hostile one. The simulation's operator sets the clocks if `status` asks for it, but never where one wrong clock stands against two right ones.
