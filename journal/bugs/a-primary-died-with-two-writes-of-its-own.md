# A primary could die with two acknowledged writes that it had not proposed

**Found by** `TestPrimaryDiesWithFewWritesOfItsOwn`, once other changes had shifted its timing.

**How it showed.** The others got 298 of 300 writes. Release 0.3.0 does that on 7 of 100 seeds, none of them among the test's five.

**Cause.** The gap between proposals grows by 4 ms for each block under way, which overruled the shorter gap for the primary's own clients.

**Fix.** While fewer than four blocks are under way, a second such write is proposed at once. None of the 100 seeds fails. It costs a few more small blocks when the primary's own clients are busy.

**Test.** The same.
