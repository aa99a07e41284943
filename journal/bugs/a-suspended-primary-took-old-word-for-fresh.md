# A suspended primary took old word of a camp for fresh

**Found by** a tester (a model) by reading, at 6c765525. It had no way to stop a process's monotonic clock, so the bug has been shown only in the replica's test rig.

**How it showed.** The only voter was suspended for two minutes, just after it had heard a camp. On waking it left the camp's hold dormant for another 30 s, and committed the office's writes meanwhile. The camp had been giving covers for a minute, so one of those slots could have gone to the office.

**Cause.** Package `holds` saw a pause only by the monotonic clock, which stands still in a suspend. A follower that woke also passed its old word on to the primary as fresh.

**Fix.** Package `clock` already notices when the wall clock jumps ahead of the monotonic one. A voter now makes all its word of servers older by that jump, and so treats it as any other pause: it heeds nothing that it reads in the next 3 s, and as the primary it waits for each camp with a dormant hold.

**Cost.** A wall clock that is set ahead looks the same. If that is by 30 s or more at the primary, and a hold is dormant, commits wait about 4 s for camps that are in touch, and 15 s for one that is dark. No hold comes into force for a camp in touch.

**What remains.** A virtual machine whose clocks both stand still can't know that it was paused, until its wall clock is set right.

**Test.** `TestAPrimaryThatWasSuspendedPutsASilentCampsHoldInForceBeforeAllElse` and `TestAClockThatIsSetAheadPutsNoHoldInForce`.
