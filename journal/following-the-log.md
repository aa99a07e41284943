# Following the log

[A log of numbers](a-log-of-numbers.md) has since replaced this design.

**Decision.** The log keeps its results as texts, with the same digest and the same segments. Each replica turns them into numbers itself, 32 commits at a time (`state/batch.go`), and fetches their memory together (`state/prefetch.go`).
The tables are exact after every commit, so no read waits for a merge, and a follower stops at the very commit that would book a slot twice.

**Figure.** A million commits cost 2.6 processor-seconds in one process, where they cost 5.4, and 3.2 at a real laptop, where they cost 5.3. **The target of 1.2 is missed.** A skeleton that keeps only ids, slots and calendars takes 0.27 on the same log and machine.

**We would undo** it for a log of numbers, if the processors of returning camps still decide how soon they settle. [The last section](#what-would-reach-the-target) says what that would take and gain.

## The problem

Every replica pays for every commit, so twenty returning camps pay 340 times. The profile had no hot spot. Of 4.2 µs a commit, applying took 3.0, and the rest went to Pebble, unpacking, the collector, the hash chain, summaries, the checkpoint and seals, at 0.1 to 0.3 each.

All figures are processor time on a virtual machine of 32 cores whose load lay between 45 and 210. Builds that are compared ran at the same moment, so compare only within a table. We have no figure from a quiet machine.
The logs are recordings of `bench settle --size small --history 200000`, from commit 204,901 to the end: 1.31 million of the default traffic, and 1.38 million of an early, milder `bad-day`.
Those have 123 clients and 19 streams, so we also split each into 24, as a *wide* log. The program did what `BenchmarkFollow` in `store` now does, on one processor with `GOGC=50`.

## What each change gained

These are microseconds a commit, as the median of three runs with the worst in brackets. Each row adds one change to the row above.

| | default | bad day |
|-|-|-|
| before (f8d42dfe) | 5.41 (5.59) | 6.35 (6.39) |
| calendars in leaves, and prefetch instructions (fee6dbb3) | 5.24 (5.35) | 5.92 (6.12) |
| dictionaries, a quicker reader of rows, quicker packing (eb77c7b2) | 4.88 (5.05) | 5.31 (5.45) |
| usual results straight to numbers, and pages that change in place (d55df032) | 3.56 (3.57) | 3.90 (4.09) |
| a block's streams and clients once each (76f42d86) | 3.37 (3.40) | 3.68 (3.97) |
| blocks in lent memory, and less overhead round SHA-256 (174dd40d) | 3.03 (3.28) | 3.51 (3.69) |
| a flood goes to Pebble as tables, in half as many syncs (a5f14be4) | 2.78 (3.16) | 3.34 (3.34) |
| moves and duplicates take the short cut too (f8ed162d), and rows are packed more tightly (60760798) | 2.64 (2.64) | 3.18 (3.27) |

The wide log went from 6.33 (6.88) to 3.23 (3.26). Allocation fell from 925 bytes a commit to 265.

A real laptop that fetched the default log from its server over TLS, with nothing else to do, took 5.3 s a million before and 3.2 after, in one run each and without the last row. Its peak fell from 202 MB to 155.
With 200,000 writes waiting, under the view of that time, it took 7.7 and 4.2. At 9e279998, which also has the newer view and the index of lists, the two took 3.2 and 4.1.

**Memory and disk.** The heap for the default log fell from 66 MB to 43. The old batch of decoded results kept texts beyond the ends of its slices, and each of those kept a whole block.
Two million plain bookings take 53 MB, where they took 54. `BenchmarkChurn` gives 52 before and after, and 46 at 172bb3d7, whose records had three columns fewer. The history's size on disk is the same.

**At 3,000 commits a second,** following alone went from 0.037 cores to 0.028, where the skeleton was reported at 0.011. A commit then costs four times what it does in a flood, since the process wakes to cold caches for each block.
With a block every 200 ms, and not every 60, it was 0.017. In `bench surge --size small`, taking and saving commits were 4% of a laptop's time.

**A voter's checkpoints.** One costs about 0.1 s for each million commits in the state, and a voter took one every 131,072. At 100,000 commits a second that would cost about as much as applying. Within 10 s of the last, a voter now waits for as many commits as a laptop does. We computed this gain, and did not measure it.

## Where the rest goes

We switched the parts off one after another, at 174dd40d, when the whole took 3.0 µs. Each figure includes that part's share of the collector and the checkpoint.

| | µs a commit |
|-|-|
| moves of resources and duplicates, which are 5% of the commits | 0.45 |
| notices | 0.27 |
| the order of edits, and how far a booking has reached | 0.23 |
| calendars | 0.24 |
| records, with packing and shelving them, and the sum | 0.49 |
| finding keys, and fetching rows | 0.13 |
| decoding, and looking names up | 0.33 |
| summaries and the store | 0.39 |
| unpacking, the hash chain and seals | 0.46 |

## Designs that lost

- **One path for all results, as a pipeline** (fee6dbb3 to eb77c7b2). It kept every rule in one place, and gained a tenth. A `Result` has 600 bytes for each effect, and the names were looked up without being fetched first.
  The short cut that replaced it shares the code that changes rows. Tests hold it to the general path, on whole histories and on results with any one byte altered.
- **Merging calendars later, in bulk.** We built it only in the skeleton, where it turns 0.52 into 0.27. Here calendars cost 0.24 in all, and a merge would keep perhaps a third of that.
  Records would need their slots' ends, reads would have to change the tables, and a double booking would be found only after later commits had been served.
- **Segments of 224 KiB.** They saved 5% of the time and 8% of the log's bytes. But a read of one old result decodes its whole segment, and so would cost four times as much.
- **Files in the place of Pebble.** Not built. Handing Pebble finished tables also writes each byte once, and leaves backups, archives and the checks for damage as they are.
- **Another digest.** Not built. A step of the chain is three blocks of SHA-256, and the bytes alone would be under two, so it could save about 0.06 µs.
- **Profile-guided compilation** saved 4%, and needs a profile in the repository. **Huge pages** saved 6% before the batches and nothing after. **Leaves of 16 claims,** and **batches of 12 or 128,** made no difference. Without the prefetch instructions a commit costs 0.7 µs more.
- **One processor in a flood** saved a real laptop 10%, and two saved 4%, in one run each. We left the gears alone, since a returning laptop also checks signatures and answers reads.

## Wrong guesses

- We took tables of 100 KB to stay in the cache. On a crowded machine each lookup missed twice, at 50 ns or more. Reading one hash from a resource's row cost 160 ns a commit.
- Lending blocks gained nothing at first. The decompressor returned its buffer with the capacity cut short, so most blocks allocated again.
- We noted a shelved booking's reach beside its record, to spare bringing that back. No answer changed, but a base then depended on when its voter had shelved, and voters must make the same one. A test with eager shelving found that.
- Eight bytes of padding after a chunk's rows pushed many into the allocator's next size, and claims that come in order of time left their leaves a quarter empty. Together they cost a seventh of the heap.

## What would reach the target

No single change would. These are estimates from the table above.

1. **Numbers in the log** would save about 0.7 µs, in unpacking, hashing, summaries, decoding and names. The digest would have to be over the numbers, or a laptop must spell every result out to check it.
   Receipts, bases and reads of one old result need names without the whole log, so the numbers should count from the start of a group of some 65,536 commits, which has its own dictionary. The column coder would then make and take that form.
2. **Notices, orders and moves** cost about 0.8 µs, and the skeleton skips nearly all of that. Keeping them undecoded helps only if the primary sends them as they are stored: an order's hashes, a notice's span and a booking's reach.
3. **Records in the order of commits** would be appended and never packed again, which might save 0.3 µs. But each id would then need its commit number in memory, at 4 bytes or more, and that doubles what a dead write takes.
