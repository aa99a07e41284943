# A cheaper steady state

**Decision.** While segments fill within 270 ms, voters send camps only whole ones (`antientropy/flow.go`). A replica verifies one signature for each stream in a message (`origin/unchecked.go`). It used to have a table for each busy key, but that was cryptography of our own, and signatures are only 1 to 6% of a laptop's time. So it is gone, and a check takes 83 µs in place of 30.
On Linux its timers have a millisecond of slack. In a camp, a flood makes way for waiting clients (`node/lock.go`).

**Figure.** In a camp of 17 that follows 3,000 commits a second, a laptop takes 0.026 cores where it took 0.040, and its server 0.11 where it took 0.15. **The aims were 0.015 and 0.07, and are missed.**
On a slower machine of 32 hardware threads, at 39de99b7 and so before the second rule for segments, `surge --size full` gave 2,198 commits a second and acknowledgements within 6.4 s.

**We would undo** the whole segments if 45 ms of the time to a final result mattered more than a quarter of a laptop's work.

## How it was measured

Three camps of 17 made 73 writes a second on average, as a camp does at full size. The offices made the rest, from 2,200 clients, so that the log had as many names. That took two changed constants in `surge`.
Other work kept 30 of the machine's 32 hardware threads busy, and the same build took 0.040 cores in one run and 0.047 in the next.
So each gain is from within one run: builds were dealt round the laptops, or the change was switched every 4 s. The figure above compares two runs, and its starting point already had [precedents](precedents.md) and one signature for each stream.

| | gain by itself | |
|-|-|-|
| **Whole segments** (6405084b, 50195682) | A laptop 0.0353 to 0.0257, a server 0.127 to 0.108 | A laptop looked every name up twice, to apply a block and again to store its segment. A whole one comes as numbers, with one seal. Between two runs, the median time to a final result rose from 846 to 890 ms. |
| **Timer slack** (9b2c5d55) | 0.0465 to 0.0444, and 344 context switches a second to 226 | Go's monitor thread naps for 20 µs whenever the program runs, which was 13% of the profile and is now 6%. Only a new thread inherits the slack, so the program executes itself again. |
| **Tables for keys** (3b5252fc) | 81 µs for a signature to 36 | They spare all doublings, for 130 KB a key. A build with them took 0.0402 against 0.0444, but it had others' work on the tables too. |
| **One signature for each stream** (4a32b757) | Not timed by itself | With both, signatures are 1% of a laptop's profile in a camp that makes 1,300 writes a second. In an average camp most streams have one write in a message, and it gains little. |

Batch verification was weighed. It needs the cofactored equation, so a thief could make a signature that some replicas take and others refuse. The tables give the standard library's verdicts, even for a key with a part of small order.

**Our first rule for whole segments showed no gain.** It waited a quarter longer than the last segment had taken. Commits come in bursts, so three in ten still came in pieces, and the noise between runs hid the rest. It now waits twice the mean.

**That second rule made other camps wait behind a returning one.** A thin link's backlog ended four segments in 30 ms, and then none for 300 ms. The mean was short, so a commit in the gap was held for up to 200 ms, and then sent in a piece after all.
In the simulator (`TestThinReturnHoldsNobodyUp`, over six seeds) another camp's p99 to a final result rose from 859–919 ms to 941–1,049 ms. Voters now wait only while the mean gap *that a commit meets*, which weighs each gap by its length, is within the wait. That gave 863–929 ms.
A steady flow loses nothing by it. We replayed both rules on the times at which segments ended at the two surviving voters, in the last 38 s of `surge --quick --camps 3 --laptops 2 --history 20000 --rate 3000 --duration 40s`. Each rule waited for all 199.

## What is left

This is a laptop's profile, kernel included, from before that last step.

| | % | |
|-|-|-|
| Applying commits | 27 | That is 3.6 µs each, against 2 in a flood on the same machine. A laptop wakes to cold caches. |
| Numbering pieces of segments | 5 | Now mostly gone. |
| Reading, decoding and hashing | 6 | |
| The two stores | 17 | Each write is synced, and the history every 2 s. |
| The view | 8 | Half of it is the first decision of each neighbour's write. |
| HTTP, and accepting writes | 8 | |
| Signatures | 6 | |
| The collector, the scheduler and the monitor | 14 | |

No part is large. A skeleton that had no rules, tail or store took 0.011 cores, so we are a little over twice that floor.
Batches of a second might bring applying near a flood's cost, which is 12% of the whole, for most of a second on every final result. We did not build that.
A hub could hold commits back only from laptops where nobody waits. But a crew that moved within its camp would then be answered `pending`.

## Clients during a flood

A write takes a replica's lock three times. In a return each of those waited behind a turn of commits and a slice of receipts, and often several, since Go gives a mutex to whoever asks again at once.
Those now wait until the clients that were waiting have been served, and only such a wait earns a link a longer turn (c4e4c3d9).

These are ms until a write was answered, inside the returning camp's replicas. They are from two runs of `settle --size small --history 200000`, with the change switched twice a second and 700 writes on each side.

| | median | p90 | p99 |
|-|-|-|-|
| Before | 11.3, 16.0 | 39, 69 | 202, 182 |
| Making way | 8.4, 12.5 | 34, 49 | 76, 151 |

**The aim of 50 ms was not met on that crowded machine.** Steps whose work takes a few milliseconds held the lock for 20 to 70 there. On a quiet one, at 39de99b7 and so before this change, the p99 was 50 ms for acknowledgements and 51 for reads.
