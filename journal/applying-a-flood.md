# Applying a flood

**Decision.** We made several small savings in applying commits, since we found no design that avoids the work.
Two of them remain: rows are fetched into the cache ahead of use (`state/prefetch.go`), and the collector gets more room while the tail is long (`cmd/emberline/runtime.go`).

**Figure.** On the first core, a returning laptop took 8.9 CPU-seconds instead of 11.9, and peaked at 280 MB instead of 245.

**We would undo** the collector's extra room if a returning laptop ran short of memory.

**What is gone.** Applying in bulk and trimming are gone, since a commit is now [its result](log-of-results.md). Commit 3a356a2 is the last that has them.

## The problem

Three missed targets had one cause, the CPU that every replica spends on commits that come back to back: the return on `lan` (2.67 s for 2),
the return of a camp whose 17 replicas share a machine (33 s for 25), and the 20 s that other camps wait in a mass return.
**A returning laptop now takes a fifth to a quarter less CPU, and an onlooking one 3 to 9% less.** We found no design that avoids the work, only several small savings.

All figures are from a busy 32-core virtual machine, with a load of 50 to 110. So they are CPU time, mostly from builds that ran at the same time, and only those in
one table compare. Nothing here shows that one of the three targets is met: that takes a quiet machine.

## Where the time went

A returning laptop took 7.1 CPU-seconds in `settle --size small --history 1000000`: 41% to apply results, 20% to mark the heap, 9% in Pebble's flushes and compactions, and
5% each to unpack and to hash. Its server took 12.6, since it also decodes columns and packs the ranges. An onlooker, which gets bodies, pays 8 to 9% each for trimming them
and for compressing its own ranges. No replica hashed or trimmed a block twice.

For quick trials we fed one process recorded blocks of the benchmarks' traffic: a log, a real store, 2 million reservations and 2,300 clients.

## Applying

| CPU-seconds for a million results of the full mix | one by one | the bulk loader of a start |
|-|-|-|
| 40 clients | 1.26 to 1.64 | 1.19 to 1.27 |
| 2,300 clients | 2.18 to 2.81 | 1.28 to 1.46 |
| the same, later | 2.06 to 2.57 | 1.88 to 2.12 |

Our first guess was the bulk loader, since a pinned view doesn't look at the head. But its speed comes mostly from using four cores. These two columns ran one after the other, and only
once was the loader much cheaper. It also finds a clash only afterwards, when the history must be applied again. We did not put it on a live head.

| the same, with 2,300 clients | in a flood, s | waking to cold caches, µs a write |
|-|-|-|
| before: `Prefetch` for small blocks only | 1.84 to 2.09 | 2.9 to 3.4 |
| leaner steps, and no `Prefetch` at all | 1.62 to 1.87 | 3.3 to 3.8 |
| decoding 128 writes ahead, but touching nothing | 1.69 to 1.72 | 3.2 to 3.7 |
| touching records and calendars | 1.54 to 1.64 | 2.5 to 3.1 |
| **and the id table** (1e1c719, kept) | **1.39 to 1.64** | **2.4 to 2.6** |

The leaner steps: a write sets a booking's record once, where it had read it up to seven times and set it three, and a new `CLIENT:COUNTER` skips the index of loose ids if its counter is above theirs.
`Prefetch` now keeps what it has decoded, in the form that the bulk loader uses too. Two steps on the way gained nothing by themselves. The old `Prefetch` on every slice took a whole return
from 4.3 s to 4.6, and decoding only once, without the leaner steps, gave 1.54 to 1.66 against 1.57 to 1.72.

We had suspected that calendars are packed again for each insertion. They are not; shifting their rows is 12% of applying.

## The collector

A tail of 200,000 writes is 60 MB of pointers, and every collection follows them all.

| a return, in one process | CPU-seconds | peak MB | the same for an onlooker |
|-|-|-|-|
| `GOGC=25`, as before | 4.9 to 5.0 | 411 | 1.10 to 1.33; 145 |
| **50** (kept while the tail is long) | 4.5 to 4.7 | 460 | 0.99 to 1.27; 159 to 166 |
| 100 | 4.2 | 550 | 0.91 to 0.96; 206 |

An onlooker would gain little and pass its 150 MB, so it stays at 25. The gears (8dbe31f) had two more faults, which we reasoned out and did not measure apart:

- A laptop cruises, on one processor and at `GOGC=15`, when it allocates under 16 MB a second. One that takes 33 s over a return allocates about that, so the slower the machine,
  the likelier it was to shift down in the middle. Now 16,000 commits a second also keep it up (8,000 in the runs below).
- It shifted up only at its next check, up to half a second into a flood of two. Now it also looks after each collection.

## Smaller things

| change | before | after | cost |
|-|-|-|-|
| A packed block names each stream once, and keeps prints apart (123053d) | 29.4 bytes a plain booking in a range; 38.0 for the mix; 38.8 with bodies | 25.2; 33.9; 35.4 | none seen: packing took 0 to 20% less |
| A committed backlog is deleted by ranges of keys (417ad49) | 0.7 to 0.8 s for 100,000 segments, with the next compaction | 0.3 | its 22 MB stay on disk until a few more have been written |
| When a backlog commits, its survivors are indexed afresh (f4c86e1) | 90 ms under the lock, to delete 200,000 IDs | not timed | |
| A pinned log counts its uncommitted writes once for each change | 3% of a returning server, with 17 streams | not timed | |

Built and dropped: zstd without entropy coding packed up to a quarter faster, for 11% more bytes. Having Pebble flush soon after a deleted range gave back 6 of the 22 MB at best.

## Together

Odd and even laptops ran the old and the new build in one cluster of `--size full`. Both had the new packed blocks, and neither the last row above.

| the median laptop's CPU-seconds; its peak MB | before | after |
|-|-|-|
| a million commits behind, the camp held to 8 cores (`--camps 2 --history 200000 --rate 1000`) | 11.9; 245 | **8.9**; 280 |
| looking on | 7.4; 120 | 7.2; 121 |
| two camps return at once (`--camps 3 --returning 2 --missed 0 --history 200000 --rate 300`) | 8.1; 275 | **6.4**; 310 |
| looking on, the camp held to 4 cores | 6.0; 103 | 5.8; 103 |

In one process, with everything but the gears, a return went from 7.0 s to 5.8, a return with nothing missed from 1.96 to 1.67, and an onlooker from 1.51 to 1.37.
The part that holds the lock went from 4.6 to 3.6, from 0.99 to 0.85 and from 0.85 to 0.78.

## Only weighed

- **Trimming and hashing outside the lock.** That is a third of what a block holds it for. But an unpinned laptop would do the same work on the same goroutine, and on `lan` the longest
  serial stage is the primary's draft: 1.2 s, beside 0.8 to 1.1 under the lock of the primary or a laptop.
- **Trimmed ranges for any laptop that lags.** It would neither trim nor compress, which is the one large saving left for an onlooker. It would also lose the bodies that it is meant to keep.
- **Holes in calendars** in place of shifting rows: under 2% of a return, by reckoning.
- **A tail without pointers,** which would make collections cheap at any `GOGC`. Views, links and the store all hold writes by pointer.
