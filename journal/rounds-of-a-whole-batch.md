# Rounds of a whole batch

**Decision.** [Lanes](deciding-on-several-cores.md) guess at 1,024 writes at a time in place of 256, and never spin. They are told where the round's writes will move units, so that fewer guesses fail than before.
A voter of 8 cores has six of them. Applying stays serial. Voters also number a segment before its turn under the lock.

**Figure.** With 58 real camps the draft's goroutine went from 15 µs a commit to 10, and its lanes from 15 to 11.4. The voters committed 80,000 to 95,000 a second before the office was lost, and 55,000 to 80,000 once they had recovered, against 41,000.
Those are single runs of fae6cd83 and fae7df37 on different machines, and the later has cheaper applying and other gains too. [Side by side](#what-each-change-gains) the draft takes about a fifth less time, and a sixth less processor.

**We would go back to shorter rounds** if more than a tenth of the guesses failed on real traffic.

## The problem

A profile of the primary in the return of 58 camps gave these µs a commit.

| the draft's goroutine | fae6cd83 | fae7df37 |
|-|-|-|
| Its own share of the guessing | 5.8 | 3.7 |
| Waiting for the last lanes | 0.65 | 0.65 |
| Numbering the results, while lanes still work | 0.9 | 0.6 |
| Beginning a round | 0.55 | 0.5 |
| Checking the guesses | 0.5 | 0.6 |
| Deciding again, and applying those | 2.8 | 1.4 |
| Applying the rest | 3.4 | 2.4 |
| **The other lanes:** guessing; spinning | 10.6; 4.2 | 11.4; none |

Lanes were woken ahead, spun for their 0.3 ms, often gave up just before the round began, and had to be woken again. So we paid for the spinning and still had late lanes.
Longer rounds wake them a quarter as often, but 8% of the guesses then failed in place of 4.3%.

## Why guesses failed

We recorded the order in which a primary took the backlogs of 58 stand-ins, and replayed 200,000 writes of it, after 750,000 commits on the usual mix and 300,000 on a bad day. These are percent of the writes.

| | usual: 256 | 1,024 | now | bad day: now |
|-|-|-|-|-|
| The first put of a unit, whose order had been deferred | 1.6 | 1.6 | 0 | 0 |
| A search's wanted unit, or its candidate, has moved | 1.1 | 2.6 | 0.3 | 0.1 |
| Another write has read a unit that has moved | 0.4 | 0.8 | 0.6 | 0.05 |
| A unit has moved into a search's reach | 0.3 | 0.7 | 0.3 | 0.1 |
| A slot has been taken or freed | 0.2 | 0.7 | 0.7 | 2.8 |
| An earlier write of the chain has failed | 0.5 | 1.4 | 0.4 | 0.1 |
| **All** | **4.3** | **8.0** | **2.5** | **3.2** |

**Our wrong guess** was that these were false alarms: that the wanted unit had left its place long ago, and a further move changed nothing. We added a reader that noted only "it is not there", and 7.0% still failed.
The clashes were real. A camp moves a unit, and then asks for it or for one near it, so the search measures from where a write of the same round has put it.

But a move is easy to foresee, since its body says where to. So a round lists its moves, and a lane answers with the position that the last one before its write would give. The draft checks that position by its value, so a move that is rejected only spoils the guess.
The same list says whose deferred order to settle before the lanes begin.

Three smaller things stand too.

- A unit that has moved or been freed spoils a search only if it is of the right kind, and free for the window.
- If a chain's first write is decided again with the same result, its chain stands.
- A round ends as soon as no later guess can hold, as after a service window, or where lanes have done a block's work. The next is then four times as long as the guesses that held.
  We missed the second case at first: with writes of 80 µs each, two thirds of a round were left to the draft.

## What each change gains

`BenchmarkDecide` on those recordings took turns on 12 reserved cores of a very crowded machine. Each cell has three runs in µs a write, and then their mean processor time. All runs had one hash of all results and of the state.

| | lanes | usual | bad day |
|-|-|-|-|
| 1d14214d | none | 14.5, 13.2, 16.0 (14.2) | 14.6, 15.6, 15.5 (15.3) |
| 1d14214d | 4 | 12.2, 9.4, 12.7 (22.0) | 10.2, 13.6, 12.5 (23.3) |
| Whole batches, foreseen moves and no spinning (28eb27b4) | 4 | 9.5, 10.7, 10.9 (19.7) | 9.5, 10.8, 10.6 (19.9) |
| The same | 6 | 9.9, 8.2, 9.4 (18.4) | 9.5, 11.6, 10.8 (20.6) |
| With cheaper applying and the next table's first two rows (071543a8) | 6 | 9.8, 8.3, 10.2 (18.6) | 8.8, 9.5, 8.9 (19.2) |

In a calmer minute, and before moves were foreseen, six lanes took 6.0 and 6.4 µs on the usual mix where 1d14214d's four took 7.4 and 9.6.
Smaller changes drown in that noise, so these are from profiles of one lane, with old and new running side by side.

| | µs a write |
|-|-|
| An overlay gives up the calendars that it has emptied (91535bc6). Each look at a unit had fetched an empty one too. | 0.5 less guessing |
| A drift is indexed by key and resource (071543a8). On a bad day all slots lie in the same few periods, and were all compared. | Checks went from 1.05 to 0.55 on a bad day, and stayed at about 0.3 otherwise. |
| Segments are numbered and packed ahead (27f807af). | That was 0.9 of the lock's 13.5 in `bench voters`. It was not timed afterwards. |

One pair of runs of `bench voters` compares all of this release so far with 027dbb4e. Three voters and the rig shared 12 cores of the crowded machine, so it mostly measures their processor time, and not the draft.

| 027dbb4e, and this release | commits a second | offices' p99, s | the dearest voter's µs |
|-|-|-|-|
| Usual mix | 30,700, and 41,500 | 7.5, and 1.1 | 96, and 65 |
| Bad day | 18,400, and 38,700 | 16.6, and 1.5 | 165, and 77 |

That is 1.35 and 2.1 times. The aim of 2 on both, with 8 quiet cores for each voter, has not been measured again.

## What did not pay

- **Fetching a search's calendars together.** Taking the next 4 to 12 candidates off the heap saved up to a fifth of a search on a bad day. But the band has to widen for them, so the usual search got dearer, and all the guessing took as long as before. Fetching the top of the heap unsorted gained 0.15 µs a write at most, on a bad day.
- **Huge pages** for the heap changed nothing again: 15.3 to 17.2 µs against 16.2 to 17.5.
- **Waking all lanes at once.** Go wakes one thread after another, and on the crowded machine the five came after 0.3, 0.7, 1.1, 1.5 and 2.1 ms on average, of 4.2. So we had each wait on a pipe of its own, in a blocking read or in the poller.
  They came later: the last after 3.7 to 5.0 ms. There they wait for a core, and not for each other. We could not try it on a quiet machine.
- **A quicker start after a failover.** There is little to gain. At a million commits the draft's copy takes about 5 ms, and its first 8,000 writes some 40 ms more than later ones.
- **A longer queue before the draft.** With [*sated*](one-scheduler.md) at 2,048 writes that queue was empty for 5 to 16% of the time, and at 6,144 hardly ever. Two pairs of runs gave 45,000 against 52,000 commits a second, and 79,000 against 76,000.

We only weighed these:

- **A second copy of the tables,** so that guessing overlaps applying. That copy must apply every commit too, while no lane reads it. It would hide the checks, the start and the writes that are decided again, some 2.5 µs of 10, for 2.4 µs more processor and footprints that hold across two sets of keys.
- **Applying by shard.** Applying is now a quarter of the draft's time, and names, the ledger and calendars are all shared.
- **A draft that keeps less.** The rules read notices, requests, orders and the history of edits. Only the list of wants could go.

## What stands in the way

A write takes S + D/L, where S is the serial step, D the guessing and L the lanes that really take part. On the virtual machines S is 5 µs, D is 15 and L is about 4, of the six that there are.
With all six a write would take 7.5 µs, and with any number 5, which is 200,000 a second. A `geo` downlink carries about 150,000.

- **Lanes come late, or find no core.** The draft's own goroutine still makes a quarter of the guesses, and on a bad day nearly a third.
- **The rules' profile is flat.** Of D, the operation is 4.8 µs, notices and requests 3.7, and decoding with prefetching 1.8.
- **The draft is a quarter of the primary's work.** These are µs a commit in `bench voters` at 6531a80d, with one voter and the offices' 3,000 requests a second. The lock was 87% busy there, and the draft 56%. On the virtual machines they were 60% and 78%.

| | |
|-|-|
| The offices' own clients, of which 5.5 are under the lock | 19 |
| The draft and its lanes | 18 |
| Coding and sending the log to camps | 8 |
| Decoding and checking uploads | 5 |
| The collector | 5 |
| Pebble's log, flushes and compactions | 5 |
| Committing blocks, under the lock | 4.5 |
| Hashing, sealing and packing blocks | 3 |
| Saving the tail | 1.5 |
| The rest | 8 |
| **All** | **77** |
