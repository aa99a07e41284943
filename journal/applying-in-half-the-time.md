# Applying in about half the time

**Decision.** The usual commit has a short cut again, from its numbers straight to its booking's entry (`state/follow_usual.go`). Its notice is packed from the effect's bytes, without being decoded (`state/follow_notice.go`).
An edit with several lines is kept as one item until somebody reads that row's order (`state/order_deferred.go`). A follower prepares 64 commits at a time, table by table (`state/prefetch.go`).

**Figure.** A commit takes 0.51 times as long to apply on the usual mix, 0.58 times on a bad day, and 0.54 times in a mass return. That is 6,300 instructions in a mass return, where it was 12,000.
**The target of 0.5 is narrowly missed,** and those for a laptop's memory and its join after 10 million commits [by much more](#ten-million-commits).

**We would undo** the short cut if the rules for a booking's row began to change often. It states them a second time, which [we had once got rid of](one-way-to-apply.md). It gained a fifth by itself, and all of this adds 800 lines. [Deleting it later](keeping-the-short-cut.md) cost far more, and the reads of a batch are prefetches again.

## The problem

Every replica applies every commit, and the primary does so twice. When [58 camps returned](where-the-time-goes.md), applying was 56% of a laptop's processor time and a third of its server's, and the slowest camp's two cores decided the result.
The profile was flat. Preparing took 21% of applying, notices 12%, rows and calendars 12%, orders 10%, reading numbers 10%, storing entries 9%, shelving 6% and wants 5%. So no one change could give more than a tenth.

## How it was measured

There are three recorded logs. The first two are those of [the last round](one-way-to-apply.md#how-it-was-measured), recorded again. The third has 2.0 million commits, from

    emberlab bench settle --size small --quick --once --camps 12 --returning 12 --laptops 1 --backlog 70000 --history 200000 --missed 800000 --seed 7 --link leo --record DIR

| | usual | bad day | mass return |
|-|-|-|-|
| commits with a notice | a quarter | two fifths | half |
| edits with lines, and lines in each | 37%, 6.8 | 8%, 9.5 | 42%, 2.4 |
| ids without a counter | 5% | 33% | 5% |

A small program timed `ApplyNumbered` alone from commit 204,800 on, in its thread's processor time, with shelving put off as in a flood. The machine was a virtual Zen 5 with a load of 40 to 200.
All builds ran on one core, and took turns every 16,384 commits. At first we only started them together. The old build then ran its last third alone, with the cache to itself, and the ratios looked 0.03 to 0.07 worse.

Old and new gave the same hash of a seventh of all ids' rows, notices, requests and orders, the work counted for those, the first 3,000 changes, the fleet and the state's sum. An archive's base had the same bytes.

## What each change gained

Each row adds to those above. The times are fractions of the first row's, in one sitting.

| | usual | bad day | mass return |
|-|-|-|-|
| before | 3,650 ns | 3,110 ns | 3,280 ns |
| deferred orders, and a cancel's word as a packed edit (8d1f16cb) | 0.76 | 0.93 | 0.94 |
| batches in place of a pipeline (4e1138d0) | 0.73 | 0.91 | 0.88 |
| packed notices, a request's first row written directly, and varints read as words (cf7b26e4) | 0.67 | 0.83 | 0.76 |
| reads in place of prefetches, one search of a calendar, a sorted index of loose ids, and fewer lookups (61f4a043) | 0.62 | 0.74 | 0.71 |
| **the short cut** (883d1804) | 0.52 | 0.62 | 0.56 |
| more room in leaves and in that index, and sets of bits for a batch (8cb4aeab) | **0.51** | **0.58** | **0.55** |
| two more sittings of the last | 0.51, 0.50 | 0.58, 0.57 | 0.54, 0.54 |
| the last, shelving as it goes | 0.53 | 0.60 | 0.57 |
| the last, from texts that it must number first | 0.57 | 0.64 | 0.59 |
| the tables' heap after the sweep, MB: before; now | 78; 43 | 97; 88 | 110; 90 |

The fourth row is the best that we reached with one function for all results. The short cut took the place of that function's memos, which had spared it lookups by text.
On 58 real camps, with the fifth row, a camp's replica spent 2.4 to 2.9 µs a commit in `state`, with its view, checkpoints and shelving. An ordinary server's applying fell from 9.3 s to 5.1, on other machines.

**Orders.** Only a later edit of the same row reads its order, and a camp never sees most of those before they have committed. An item has the edit's CLIENT, its counter and the place of its hashed lines, which sessions repeat: the usual log's 2.3 million lines are 270,000 in distinct sets.
A read makes the entries, and the row and its trees are then byte for byte as before. That matters, since the rules count the entries that they look at. So a row's first read can take longer, by at most about 600 entries, which is under a millisecond. No list reads orders.
The primary's draft defers only cancels and puts, since its lanes may not change the tables. It therefore gains less.

**Batches.** Each of the pipeline's eight stages branched on the commit's shape. A pass over like things hardly branches. But prefetches in a burst of 300 were partly dropped: searching a leaf rose from 2% of the time to 7%. Plain reads in a loop of five instructions can't be dropped, and gained 3 to 5%.

**The short cut** gives up at a result of any other sort, with nothing changed. The old one lost each new row without anybody noticing, so `TestTheCostOfACommitDoesNotRise` bounds the share that misses it. It takes numbered requests and amended notes, which the lab's traffic lacks and crews' would have.
We planted ten faults in it and in the deferred orders. At least three survived the tests on the lab's traffic and on altered bytes. `TestTheShortCutAgreesOnDrawnResults` draws results freely, and finds those.

Shelving is now put off for 4 million commits of a flood, and not 2, since the return of 58 camps has 2.5 million. That only moves about 0.2 µs a commit to after the return, for some 20 MB meanwhile.

## What lost

| | |
|-|-|
| Reading in the passes' own loops, with no list of addresses | 1.03 to 1.06 times as long as the build before, although it had other gains. With 40 instructions between them, few reads wait together. |
| Prefetching each commit's leaves three commits ahead, so as to overlap the wait with work | 1.03 to 1.05 times. |
| The same, with prefetches in all passes | 1.04 to 1.07 times. |
| Batches of 16 | 0.98 to 0.99 times, which is within the noise. |
| Huge pages for the heap | 0.95 to 0.98 times, as [before](doing-less-in-a-flood.md#designs-that-lost). |

These were not built:

- **Rows of 32 plain bytes.** They would save about a sixth of the instructions, for some 60 MB more after 10 million commits.
- **Notices kept as they came, until they are read.** A list of changes reads them all, and what one says depends on the booking's slots at its commit.
- **Calendars merged after each batch.** A clash must stop the log at its own commit, and an edit needs the ends of its old slots.
- **Shards on several cores.** They save a camp nothing, and [share names and calendars](one-way-to-apply.md#several-cores).

## Wrong guesses

We twice estimated that a short cut would gain under a tenth over a well-tuned general function, and so tuned that first. It gained 16 to 21%. No single call was dear, but a plain book passed through some forty, and each saves and loads its registers.

We also expected time to follow instructions to the end. The last savings in preparing a batch gained only 1 to 2%.

## Ten million commits

One voter, a camp's server and a laptop took 10.0 million commits of the usual mix, in batches from 120 clients that waited for each. `bench settle` can't run so long, since it keeps every answer, at about 5 GB a million.
The fleet filled up on the way, and 8% of all commits are refused books whose requests are still open. That is more than a real season would leave.

| | measured | target |
|-|-|-|
| The laptop that followed, at rest: resident; its heap | **413 MB**; 302 | 300 |
| Its peak | 601 MB | |
| An empty laptop's join, twice, on a busy machine; its processor time | **38.0 s, 37.6**; 35.1, 35.8 | 20 s |
| Its memory once it had joined; 45 s later | 483 MB; 602 | |

After 4 million commits it had 204 MB, with a heap of 112. This is the heap at the end:

| | MB |
|-|-|
| the index of open requests, for the list of unfilled ones | 74 |
| refused books, with their requests | 64 |
| 3.2 million live bookings: plain ones; those with an order or several slots | 28; 40 |
| cancelled bookings, with a notice or waiting for the shelf | 30 |
| calendars | 34 |
| ids, deferred puts and all else | 32 |

**Open requests stand in the way.** Each costs about 165 bytes, and together they are 138 MB. Without them the laptop would be near its target. Their rows could go to the shelf, but a list reads them all, and would then read the disk under the lock.
The peak comes from checkpoints. The tables copy a slab when they first write to one that a fork shares, and edits fall at random, so nearly every slab exists twice while a checkpoint is written.

**The join is bound by one core.** In a profile of it, applying was 61% of the time, decoding and spelling 7%, seals 5% and the hash chain 4%. That is about 2.1 µs of applying for each commit, of which a quarter goes to those that miss the short cut.
Rejected edits of cancelled bookings read the shelf, for 7% of the join. Even at 1.5 µs for applying, the join would take about 29 s, so 20 s needs [copied rows](copying-sealed-rows.md).

## What stands in the way

| of applying a mass return | |
|-|-|
| waiting for memory in a batch | 12% |
| the rest of preparing: keys, pages, and searches for leaves | 14% |
| reading a commit, half of it notices | 13% |
| calendars and the sum | 12% |
| packing and storing two entries | 10% |
| orders and wants | 6% |
| puts, with their resources' orders | 7% |
| the commits that miss the short cut, at several times the cost | 18% |

The last row is a long tail of small kinds: rejected and repeated edits, cancels that came ahead, and requests that have moved.
Beyond this a laptop would have to [copy rows](copying-sealed-rows.md), at 0.8 µs for all that a commit costs it.

At a real replica, forks add to this. Copying shared slabs took a tenth of a server's applying in the return of 58 camps, and a quarter of a voter's in an earlier one.
