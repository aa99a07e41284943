# An urgent write waits two days for a camp that is gone

xorder-6. **Open.** At 09adf18, `emberlab sim --from 44069041 --seeds 1 --owners --restless --squatters --thief` fails P7. A camp's server is dead for good, and its only laptop is stolen.
One of its urgent writes has reached the voters, and is still tentative 130 s after all else was mended. With the longest wait cut from 48 hours to 60 s, the seed passes.
Seed 45110050 of the last sweep fails in the same way, and passes with that change too.

This is the cost of [the mend of last-1](bug-urgent-book-passes-a-cancel-that-its-camp-cannot-place.md). The write waits for a cancel that it has passed, and the voters can't tell a camp that is gone from one that is cut off for 36 hours.
A shorter wait would reject that camp's booking for a slot that it had itself freed, which is a wrong final result. A late one is the lesser harm, so we did not keep that.
The simulation's check is as it was, so such a seed still fails.

`sim.TestVotersSettleWithoutTheCampOfAnUrgentBook` is expected to fail.
