# A server that booted in an outage passed its hold over for a minute

**Found by** a tester (a model), on real processes at 6c765525.

**How it showed.** A power cut took a camp's server and its link, and the server came back first, 75 s later. It answered "T-31, or else the held T-14" with T-31. An office had taken that, and the camp's own hold then kept the fallback from T-14, so the crew had nothing.

**Cause.** A server counts its 60 s by the monotonic clock, and saves that it is cut off only once it has counted them all. `status` also went by the wall clock, and so said that it had been out of touch for longer.

**Fix.** When the wall clock says that the outage has lasted a minute, the server and its laptops prefer the camp's holds. They give no cover on that ground, since a clock may be wrong after a power cut. The slot is then one that was shown, so the hold lets it through.

**Cost.** If such a clock is ahead, a crew may get its held fallback in the first minute of an outage, where it would have got its first choice.

**Test.** `TestAServerThatBootsInAnOutagePrefersItsHoldAtOnce`.
