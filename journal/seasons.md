# Closing a season: every laptop starts again from a signed base

**Decision.** An archive is a write that closes all time before some minute. At its commit each voter condenses its state into a *base*, which leaves out the bookings that had ended, and signs it in parts.
A replica that is no voter starts from the newest base that it can get, and deletes the log below it. Voters forget nothing.

**Figure.** With 2 million bookings a season, a laptop's memory, disk and the bytes of its first sync were within 5% of the first season's at the end of the fifth.
Its times were not: a first sync took 6.1 s against 3.8, and a start 1.2 s against 0.7. They rise once, in the second season.

**We would undo it** if voters had to shrink too, since the primary could then no longer know every retry. If seasons overlapped so much that most bookings stayed, a base would need the columns that the log has.

## The problem

The log holds [results](log-of-results.md), and every replica kept all of it. An empty one [caught up](catching-up.md) from commit 1, and the id of every write stayed in a file, so that a retry could be told.
A fifth season would so have cost a laptop five times the first in disk and in its first sync, and its bookings never stopped being live.

## Why one rule is enough

An empty laptop needs a state to start from, and can believe it only under a voter's signature. So a signed base is needed whatever else we do. Once it exists, a laptop that is up to date can take it too,
as can one that slept through three archives, or one whose download broke off. All of them go through the same start, which reads the base, applies the log after it, and replays the tail. The tail is never touched, so no write is lost.

The base need only be enough for the commits that follow. The rules see to that: after an archive they reject whatever would change closed time, with cause `archived`, and decide that without looking at the old booking.
A base keeps the fleet, service windows, holds, fences, revocations, the bookings that reach into open time, the changes there that a crew has not seen, and what has come ahead of its booking. It also keeps the results of the writes that those name.

A base is a function of the log alone, so all voters make the same bytes, and a camp can go on with another voter's parts. A stolen laptop can pass parts on or withhold them, as it can segments, and can make none.

## Retries

The primary knows every id, so a retry of an archived write is a duplicate there, and books nothing. A laptop that doesn't know an id takes a copy, as it always did.
But it must not answer 404 for a write that has committed, nor show a tentative result for it (P4). Nor may its view execute the retry, which would bring back a cancelled booking or an earlier amend for as long as the camp is cut off.
So a base has a sketch of the ids that it left out. It never says "new" of an old id. An id that it may have forgotten is answered with 410, and its write changes nothing in the view but what its owner is taken to know.

The sketch turns each id into a number of 64 bits, a hash of its `CLIENT` plus its `COUNTER`, and keeps the runs of those numbers. A client that counts by ones is one run, and a UUID is a run of its own.
Most UUIDs are those of bookings that have ended just as they were asked for. The rules reject such a retry anyway, so those go into a Bloom filter of 2^18 bits, which is allowed to be crowded.

## Options that we weighed, and did not build

- **Every replica trims its own state.** That saves a replica which is up to date from fetching the base. It is a second way to reach the same state, which only the rare empty laptop would check against the first.
- **Keep the segments from the oldest live booking on.** One booking made in spring for next year would keep the whole season.
- **Send the checkpoint that a replica already writes.** It is an image of memory, which differs between replicas and between builds, and has indexes that a receiver would have to believe.
- **Stop commits at the archive until a replica has the base.** Camps would wait for results, and a camp server of 0.1.0 would cut off everything behind it.
- **Swap the state in place.** The overlay, receipts, parked writes, the shelf and every open read refer to it. A start already rebuilds them all, and the simulation already crashes it at every step.
- **An exact list of all old ids.** With UUIDs it grows with every booking, which is what we set out to stop.
- **An archive that can be undone.** Every replica would have to fetch the old season again before it could apply the next commit.

## Measured

This is one run of [`emberlab bench seasons --link lan`](../internal/lab/bench/README.md#seasons) at c4bf77d, on a shared machine of 32 cores with a load near 30. The aim was to stay within a fifth of the first season, and misses are in bold.

| season | 1 | 2 | 3 | 4 | 5 |
|-|-|-|-|-|-|
| At its end: memory, MB | 98 | 101 | 101 | 101 | 101 |
| disk, MB | 74 | 79 | 77 | 79 | 77 |
| start, s | 0.68 | **0.99** | **1.15** | **0.85** | **1.24** |
| first sync, s | 3.8 | **6.1** | **6.3** | **5.3** | **6.1** |
| first sync, MB | 39.8 | 41.8 | 41.8 | 41.7 | 41.7 |
| Once archived: memory, MB | 61 | 62 | 61 | 60 | 60 |
| disk, MB | 5.4 | 5.4 | 5.4 | 5.4 | 5.3 |
| start, s | 0.10 | **0.14** | 0.08 | **0.14** | 0.12 |
| first sync, s | 0.28 | **0.50** | 0.30 | **0.44** | **0.36** |
| first sync, MB | 2.1 | 2.1 | 2.1 | 2.1 | 2.1 |

Three runs of slightly earlier commits agree on the sizes. The times of an archived laptop are mostly noise: in two of those runs its first sync was quicker in the fifth season than in the first.
A start at a season's end also depends on the age of the last checkpoint, and took from 0.2 to 1.3 s over the four runs.

**The slower first sync at a season's end is real.** It took 21 to 56% more processor time in the fifth season than in the first, in all four runs. About a tenth is the base and the start that adopts it.
A profile showed six times as many samples in a calendar's search, which guesses from an even spread, and so is misled by the gap after the bookings that were carried over.
We tried guessing from the first sixteenth of the claims on. The fifth season then took 64% more than the first, so we took that out again, and the cause is not settled.

## What went wrong on the way

- **Deleting the segments freed no disk.** Pebble only records the deletion. The store now compacts that range at once.
- **The first sketch had one answer, "maybe".** A retry was then shown a tentative result after its final one, which the simulation caught (P4). The sketch now also says "likely", and such a retry is `pending`.
- **The second sketch had a fixed size, and kept each client's highest counter.** Once UUIDs had crowded it, their retries for open time were executed again. And one write with a huge counter, by anybody,
  made all of that client's later writes `pending`. An independent check found both.
- **A forgotten id answered 404 while a copy of it was waiting.**
- **A `seen` for an archived booking could hide a change in open time (P9).** The simulation's owners found it.
- **A voter that was short of disk skipped its base,** along with the checkpoint that it was written beside.
- **A cut-off camp never shared its base,** because a base was asked only of the source, and there is none when nobody is ahead. The camp's views then differed (seed 9138). A neighbour now gives it.
- **The new start dropped writes that had yet to be saved** (P2, seeds 9139 and 20373). It now waits until the whole tail is on disk, so a steady flood of writes can put it off.
- **The change of a rejected book had only the window of its first need,** so a base could drop it although its crew had been shown a later slot (P9, seed 20227).
- **A checkpoint from before the base was read first, and filled the file of old ids again.** A checkpoint's header now names its base.

## What it costs

- The filter is crowded once some 7,000 ids without a counter, such as UUIDs, have been archived. A laptop then answers 410 for ids that nobody has used.
- The sketch grows for good, by about 8 bytes in a base and 16 in memory for each run. That matters only if clients send many moves, amends or cancels under UUIDs, or leave gaps between their counters.
  The figure above was measured before the sketch had runs.
- Bookings that were cancelled or rejected before the archive are left out even if they were for open time.
- A replica that takes a base from behind the archive can't check it against its own old digests, so it would not notice that its history had forked.
- Service windows, holds, revocations and the position of each stream are never archived.
- `torture` doesn't archive. Archiving under faults is checked by the simulation's `--seasons`, and by the end-to-end tests.
