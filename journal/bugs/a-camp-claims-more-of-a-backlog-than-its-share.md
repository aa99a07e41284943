# A camp claims more of a shared backlog than its share

**Mended.** A model-written test found it, when `sim.TestCampsShareABacklogWhateverTheirLinksDo/four` took 35.27 s of simulated time against a limit of 35 s. In 0.4.0 it took 33.21 s. Nothing was lost.

**Cause.** The fault came with [uploads in ranges](../uploads-in-ranges.md). A sender kept as many offers open as it had sent *or skipped* in the last 2.5 s, and two more. So its window doubled with each round trip while it skipped,
and all of it was granted when it reached the ranges that nobody had. In the failing run two camps claimed 24 and 32 of the 84 ranges at once, each of which takes a `thin` link 0.9 s. The other two ran out of work and repeated
the same last ranges. While a camp sent, its window shrank to five, so it fell behind the others and then stood idle for 4 s to find them again. How the claims fell was chance: the same code took 33.18 s and 33.33 s with seeds 2 and 3.

A bisection found two steps, and neither touched the sharing of uploads. The time went to 34.27 s with f580b9a2, the second copy of waiting writes, or with b8db65b9 just after it, which we did not tell apart. It went to 35.4 s with df41e4d6,
which adds a sum of revocations to each Hello. We take both to have only shifted the timing of the claims, but did not trace them.

**Fix.** Only ranges that were sent count toward the window, and a link between sites keeps 12 spare offers open beyond them. Those look for free ranges while it sends. Links within a site keep two, as before.
`antientropy.TestASenderClaimsNoMoreForHavingSkippedMuch` fails without the fix. The simulated test is unchanged.

These are single runs of "four". Each gives the seconds, and the bytes sent up as a multiple of the backlog.

| spare offers | seed 1, the test's | seed 2 | seed 3 |
|-|-|-|-|
| before | 35.3; 1.44 | 33.2; 1.32 | 33.3; 1.33 |
| 6 | 33.4; 1.28 | | |
| 8 | 31.6; 1.31 | | |
| 10 | 31.4; 1.38 | 31.3; 1.35 | 31.5; 1.36 |
| **12** | 29.7; 1.29 | 31.7; 1.38 | 30.4; 1.34 |
| 16 | 30.3; 1.34 | | |

**A wrong guess.** The trace showed that old skipped ranges use up each poll, so that a camp does not learn that a helper has sent its claimed ones. A separate quota of polls for those gained nothing, with the fix or without it, and we left it out.

**Cost.** No format changes. With seeds 2 and 3, up to 5% more bytes go up. The test's other cases now take 42.3 s (two on `geo`), 70.0 s (unequal), 70.8 s (one cut off), 74.5 s (spells) and 139.0 s (short spells).
Camps that have run out of work still all help from the same end, and repeat each other there.
