# Restarting with a long backlog

**Decision.** A start still replays every waiting write before it serves reads. A long replay now decodes 16 requests ahead and fetches the overlay's calendars for them (`bayou/replay.go`, `state/prefetch_requests.go`).
Each page of the tail is read back once, where it was read three times.

**Figure.** With 2 million waiting writes, a laptop on a busy machine serves reads after 11.6, 12.1 and 14.0 s. In turns with those, 2e3cc854 took 17.4, 17.8 and 18.8, and the limit is 15. With 200,000 it takes 1.5 s.
**That is a third less, and no change of kind:** the time still grows by 6 µs with each write.

**We would undo** none of it. If backlogs of millions proved usual, we would save the overlay.

## The problem

`long_backlog`, one of the cases under load, fills a cut-off camp with 2 million books and kills a laptop. That took writes again within 3 s, but refused reads for 23 to 28 s.
Part of that was the machine, which was several times overloaded. With priority over the other work, the same build took 18 s.

## Each change

These are processor seconds from profiles of whole starts on one folder. Each row's gain is that of its own functions, since the whole time varied by more than most rows gain. All but the collector is serial.

| | change | before | after |
|-|-|-|-|
| Loading the saved writes | A write that follows its stream's last is parked without a search (88763d10). | 1.74 | 1.25 |
| Moving them into the tail | Only a plan's page is read for the ids of its steps, and the index of ids gets its size at once (the same). | 1.29 | 0.62 |
| The index for urgent writes | It keeps pace with the replay, whose pages are at hand, and decodes no plain book (f044c8eb). | 1.45 | 0.56 |
| Decoding and deciding | Fetching ahead, as [the draft](the-ceiling.md#the-draft) does (efde15db). | 7.12 | 4.55 |
| Applying and recording the results | None but that fetching. | 3.59 | 3.23 |
| The collector | The changes above allocate 5.3 GB in place of 6.6. | 8.4 | 6.2 |
| | A book's row is scratch space, and the lists of steps are not copied as they grow (c85ac2b4). That leaves 4.6 GB, and takes another 0.5 s off the replay. | 6.2 | 4.6 |

A start verifies nothing but checksums, so there was no signature to spare. The replay now takes 3.9 µs a write, where the primary's draft took about 4.5 for like writes on that machine.
Loading takes about 1 µs a write. So this design is near its floor unless the rules get cheaper.

## What failed

- **Doubling a shelf's buffer during a burst.** Paging out 300 MB allocates 900, with that change or without.
- **Fetching a short tail's [precedents](precedents.md) ahead** (5a16a293). In `BenchmarkConnected` with emptied caches, comparing and redoing steps took 1.14 s in place of 1.24, of 5.4 for all steps.
- **Our first index counted only the writes of each slice.** It left out the 4,700 that the first reader replays, so an urgent write before the next tick read those. A test of allocations noticed once the index had another kind of key.

## Only weighed

| | |
|-|-|
| Save each write's result, and only apply those | It would spare 4.3 s of 12, for a new file that must never disagree with the tail. |
| Save the overlay | It would leave about 2.5 s. But the overlay's rows are numbers in the tables' dictionaries, and the results and the log of changes would have to be saved with it. |
| Serve reads during the replay | A reader without a session would see acknowledged bookings vanish, and their slots as free. |

## What a profile of a return left to take

We also profiled a returning laptop in `settle --size small`, on a busy machine, for small gains. Of its 7.7 s, applying commits took 2.1, receipts on top 1.9, decoding and checking 0.65, system calls 0.7 and the collector 0.64.
No function of ours had 2% to itself, so we changed nothing. In another such run no step of a laptop or its server took over 19 ms of processor time. So one long step is probably not why the p99 of reads is sometimes 74 ms, and we have not found what is.

A calm laptop with 200,000 plain books had 128 MB resident. Of those, 44 were the program's file and 70 the live heap, whose largest parts were 18 for the order of writes and 13 for their rows.
