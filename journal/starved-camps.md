# A camp that is short of CPU

**Decision.** We no longer tune the tentative view for camps that are short of CPU. This entry is about the tuning of the *layer*, which ran again only the writes that a commit had touched.

**Figure.** The tuning took a starved laptop from 3.14 CPU-seconds a flood to 2.33. With 600 replicas, neither the time to settle nor the p99 improved.

**We would undo** the layer's removal if real camps were often short of CPU, since [the present core does worse there](second-design.md#what-it-cost).

**What is gone.** The layer gave way to [one overlay](four-rules.md#one-overlay). Commit 3a356a2 is the last that has it.

## The problem

At [600 replicas](separate-machines.md#600-replicas-on-23-machines) the returning camp was done in 13 s, and `settle` took 20 to 24. The rest went to the other camps, whose replicas had a sixth of a core each.
That is over 15 µs a commit, where applying one takes about 1.5. **Such a laptop now takes a quarter less CPU, and runs its tentative writes again less than half as often.** A laptop that keeps up gains little.

All figures are from a busy 32-core virtual machine, with a load of 50 to 130. [At 600 replicas](separate-machines.md#600-replicas-again) redo then halved, but neither `settle_s` nor the p99 improved.

## The wrong place to look

We began with a camp that wrote 30 times a second, and found [the flat profile](applying-a-flood.md) again: a third to apply results, a tenth each to pack ranges and to mark the heap, and nothing else over 7%.
But the camps are skewed, and the busiest writes about 370 times a second. While it lags, its writes don't come back, so its tail grows to thousands. Clients look after every block, and each look runs whatever the block has touched.
That makes it lag further.

In one process we fed 190,000 recorded commits to a log and a real store, over 2 million reservations, and looked after each block of about 1,300. With a tail of 50 a commit took 5 to 6 µs, and **with 2,000 it took 10**.
Those 2,000 writes ran again 25,801 times, and only 8,214 of the runs changed a verdict. We counted what had touched them:

| | |
|-|-|
| a resource moved that the search had turned down | 9,851 |
| one moved into the search's area | 7,623 |
| the wanted resource moved, and with it the centre | 5,669 |
| a slot was taken or freed | 1,168 |
| the resource that it had found moved | 707 |
| one entered or left service | 338 |

## A search passes over what is held

One write in twenty is a move, and any move inside a search's area ran the whole merge again. But a search doesn't miss a resource that it had turned down. And one that comes in matters only if it is free, which one look at its calendar tells.
So now the layer makes that one check on the search's behalf, and keeps it among the write's reads (98745e9).

The [budget](replay.md#one-trap) is the trap again: a held resource changes no choice, but costs work. A search therefore runs again after passing over 32, and the most that they could cost counts toward the limit.

| tail; single runs | runs again, before | after | verdicts changed, in both | µs a commit, before | after |
|-|-|-|-|-|-|
| 500 | 6,951 | 3,300 | 2,469 | 6.6 | 6.3 |
| 2,000 | 25,801 | 10,762 | 8,214 | 10.1 | 8.0 |
| 3,500 | 44,780 | 18,226 | 13,880 | 13.0 | 10.1 |

Three runs in four now change a verdict, so little more is to be had this way.

It has a price. A tail of 5,000 used to overdraw its allowance and be pinned, and then took 8.1 µs a commit, showed no new commits, and peaked at 200 MB. Now it is followed to the end, for 11.3 µs and 140 MB.
One of 12,000 is still pinned, only later: 13.9 µs, where it took 8.1.

## Blocks wait for the disk packed

In a flood up to 32,768 commits wait for the next sync. Each was held decoded twice, in its block and in its range, and every collection followed their pointers.
Now only the latest 4,096 stay decoded, and a range is gathered as rows from the start (4ecfcf9). In one process, with a tail of 50, that saved 8% (± 1) in one series of 30 side-by-side runs and 5.5% (± 2) in another, and 9 MB of 142.
Whoever reads an older block before it is synced must now decode it, as afterwards.

## Together

Two camps of 17 each had three cores and wrote 370 times a second, over a million reservations. The voters committed 200,000 writes in about 8 s, four times over. One camp ran each build, and in a second run they changed places.

| mean of 8 floods, and range | before | after |
|-|-|-|
| a laptop's CPU-seconds | 3.14 (2.01 to 4.24) | **2.33** (1.76 to 2.93) |
| the server's | 6.41 (4.44 to 8.22) | 5.11 (3.89 to 6.79) |
| seconds until the whole camp serves the flood | 19.4 (12.6 to 25.9) | 14.6 (11.2 to 18.4) |
| p99 to a final result, s | 11.0 (4.9 to 17.5) | **6.7** (3.7 to 10.6) |
| executions of a tentative write, at one laptop | 3.3 (2.2 to 4.7) | **1.8** (1.3 to 2.2) |
| the largest laptop while catching up, MB | 135 to 160 | 121 to 146 |
| disk at the end, MB | 70 and 71 | 71 |

The new build took less CPU in seven of the eight. Camps of 8 on one core, writing 200 times a second, gained only 2 to 11% in four floods, in which they did not change places.
At a steady 3,000 commits a second a laptop took 0.049 cores in two runs before, and 0.046 and 0.048 after. The target of 0.02 is as far off as it was.

## Built and dropped

Each was measured in one process, side by side with the build that lacked it.

| | |
|-|-|
| decompressing into the block's own memory, without a copy | no gain in 30 runs |
| reading rows by offset, to spare write barriers | no gain in 30 runs |
| prefetching the index of loose ids | 3% in one series of 30, and nothing in the next |
| syncing every 4,096 or 8,192 commits, to hold fewer | 7 to 13% more CPU, in 7 runs |
| Pebble keeps large values in files of their own | no gain in 7 runs |

One processor instead of four, on a real laptop, took 10% less in one flood and 5% more in the next.

## Only weighed

- **Ranges without bodies for a laptop that lags** would save about two fifths of what a commit costs in one process, by the profile. The laptop would lose the log that it is meant to keep.
- **Ranges packed by the hub.** A laptop would still have to unpack and compare them. That leaves about 4%, for a new message.
- **Packing ranges after the flood.** The work is the same, and the log could not be cut meanwhile.
- **Several blocks between looks.** Most resources move only once or twice in a flood, so few runs would fall together, and acknowledgements would wait longer.
