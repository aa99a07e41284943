# An urgent write waits two days for a camp that is gone

xorder-6. **Mended in 0.3.0,** where [the primary waits for no absent write](../declining-an-express-copy.md). The rest is as it was written for 0.2.0.

At 09adf18, `emberlab sim --from 44069041 --seeds 1 --owners --restless --squatters --thief` fails P7. A camp's server is dead for good, and its only laptop is stolen.
One of its urgent writes has reached the voters, and is still tentative 130 s after all else was mended. With the longest wait cut from 48 hours to 60 s, the seed passes.
Seed 45110050 of the last sweep failed in the same way, and passed with that change too. The mend of disk-22 has since changed that seed's run, so that it no longer meets the bug. Seed 44069041 still does.
At 70d766d6 seed 49000486, with the same flags, is this bug too: the thief's camp loses its server for good, and with the shorter wait the seed settles in 60.5 s.

This is the cost of [the mend of last-1](urgent-book-passes-a-cancel-that-its-camp-cannot-place.md). The write waits for a cancel that it has passed, and the voters can't tell a camp that is gone from one that is cut off for 36 hours.
A shorter wait would reject that camp's booking for a slot that it had itself freed, which is a wrong final result. A late one is the lesser harm, so we did not keep that.
The simulation's check is as it was, so such a seed still fails.

**No rule at the voters can mend it.** In seed 45110050 the camp's server is still running with its backlog, and is only never reached again. Until a camp returns, the voters see just the same whether it will or not.
`sim.TestAnUrgentBookWaitsForItsCancelUnlessThatIsLost` and the test below have the same setup. One demands that the write has not committed after three minutes, and the other that it has after one.

**We also tried to keep such a write from the voters.** The camp queued every urgent book or amend behind any waiting write that could free a slot, and seed 45110050 then passed.
But one waiting cancel, amend or move of anything then ends all urgent bookings, and the API promises that they pass what they don't depend on. Eight tests of urgent writes failed, so we did not keep it.
A camp can't narrow that rule, since it doesn't know where a booking is by now. To send the passed writes ahead too would take all that those depend on, which may be the whole backlog. We did not build that.

`sim.TestVotersSettleWithoutTheCampOfAnUrgentBook` is expected to fail.
