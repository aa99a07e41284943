# A server whose clock had stood still erased hours, beside a laptop that was right

**Found by** the review of the fixes for worked hours at c9c48c95. The server had been off for six hours, and started with the time at which it had stopped.

**Cause.** Of two clocks that differ, a replica that had restarted took its own. Laptops did not pass on the time that they had carried forward.

**Fix.** They do, and a replica that has slept or restarted prefers that to its own clock. That alone left the ordinary night, when both are off. Then the later clock wins, which keeps hours. The cost is that one fast clock dates both machines' writes, until a third is in reach.

**Test.** `replica.TestAClockThatStoodStillWhileSwitchedOffYieldsToALaptopThatRanOn`.
