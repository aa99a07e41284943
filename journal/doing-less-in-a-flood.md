# Doing less in a flood

**Decision.** A replica that is more than 65,536 commits behind shelves nothing, until 5 s after that ends (`state/arrears.go`). Its ticks then make up for it in one sweep. After 2 million commits it shelves all the same, which bounds the memory.
Everything else is still applied commit by commit, since leaving it for later gained nothing.

**Figure.** A million commits of a flood cost a laptop 1.78 processor-seconds where they cost 2.03. The sweep then costs 0.10, so **two fifths of that gain is work put off, and not saved.** Until the sweep the heap is 12 MB larger, and after it 4 MB smaller.
**This is far from what twenty returning camps need.**

**We would undo** it if a laptop's peak memory in a return came to matter more than its time.

## The problem

At 39de99b7, twenty camps took 62 s to settle on the benchmark machine (Zen 3, 16 cores of two threads, 512 KB of L2 each), against a target of 20. Half of all processor time was at returning laptops, and half of that was applying, at 3.1 µs a commit.
[Two](following-the-log.md) [designs](a-log-of-numbers.md) had left no hot spot. So we asked which work a flood could leave out, with the same tables at the end.

## How it was measured

The log has 1,763,228 commits, and is a recording of

    emberlab bench settle --size small --quick --once --camps 21 --returning 20 --laptops 1 --backlog 20000 --history 200000 --record DIR

Sixteen processes followed it at once on sixteen virtual cores of a busy Zen 5, with `GOGC=100` and one processor each. Each ran the laptop's loop of `BenchmarkFollow`, on frames from a file.
The builds of one table shared those sixteen places, so compare only within a table. Figures are processor-seconds for a million commits, as the mean of five or six rounds, with the worst round in brackets.
Differences under 3% are noise. We have no figure for `--mix bad-day`, or from the benchmark machine.

## The most that leaving work out could gain

Before building much, we switched whole parts off.

| | | gain | heap, MB |
|-|-|-|-|
| everything | 2.71 (2.77) | | 70 |
| no calendars at all | 2.39 (2.44) | 12% | 63 |
| notices and wants neither read nor kept | 2.37 (2.47) | 13% | 50 |
| no shelving | 2.42 (2.49) | 11% | 82 |
| none of the three | 1.80 (1.86) | 33% | 58 |
| calendars merged in bulk (5c866f01) | 2.67 (2.78) | 2% | 84 |

So even a laptop that kept no calendars and told no crew anything would pay two thirds. Of the three, only shelving can wait without any reader waiting for it.
In the profile, 36% of the whole is not applying at all: unpacking and spelling 10, the hash chain 8, Pebble 6 and seals 3 are the most of that.

## What each change gained

Each row adds to the one above.

| | |
|-|-|
| before | 2.03 (2.14) |
| a bit for each loose `CLIENT:COUNTER` (bbe47dff) | 1.99 (2.11) |
| shelving after the flood (93359c73) | 1.78 (1.86) |

The second row is within the noise, but the lookup that it spares was 0.8% of this profile and 2.4% of a real laptop's. One id that had overtaken its client's others made all of those search the index of loose ids, without a prefetch.

The sweep takes 128 chunks a tick. In one process it took 0.18 s in all, and 12 ms in its longest tick.

We also ran one return of five camps with three laptops each, before and after. These are the returning laptops, sampled every 3 s.

| resident MB, median and worst | before | after |
|-|-|-|
| at the peak | 183, 192 | 191, 201 |
| at rest afterwards | 123, 131 | 118, 119 |

Those settled in 16.9 and 12.5 s, with every answer right. The machine's load differed, and other changes lay between the builds, so that difference says little.

## Designs that lost

- **Calendars merged in bulk, as the skeleton does** (5c866f01, a trial for timing only). Claims are appended, sorted by resource every 131,072, and merged. Those of a booking that is edited meanwhile never reach a calendar.
  It gained 2% of the possible 12, for 13 MB. An edit of an older booking still has to visit the calendar for its slot's end, and we suppose that the sort and the table of recent claims miss the cache about as often as the prefetched leaves did. A double booking would also be found late.
- **Applying only each booking's last row.** Beyond the calendars of that trial, not built. Only about half of the edits are of recent bookings, which is a fifth of the commits. Each still needs its own record, its order, its reach and its place in the booking's history.
  What is left to save is the store of an entry, and all of those together take 5%.
- **Notices as references into segments.** Not built. Without their reads of the shelf they cost about 10%, and a list of changes needs each one's kind and span, which take most of the decoding. A page of changes would read a segment for each row.
- **A sweep during the last 131,072 commits of the flood** (a3d31cdb), so that nothing is owed at its end. It gave 2.33 against 2.37.
- **Huge pages for the heap** (4cb3a5d7). It asked Linux every second to collapse the heap. On the benchmark machine only 2 GB of all the heaps got into huge pages, and twenty camps took 65.5 s against 64.1, in single runs.

Checkpoints already wait for the end of a flood.

## Wrong guesses

- We expected one sweep to cost much less than shelving each chunk several times. It took 3.5% where that took 4.3, and closing its gaps took 1.9 where that took 0.8. The real saving is 3%: an edit of a cancelled booking no longer reads it back from the shelf.
- The bulk merge was at first 7% slower. About one commit in a hundred takes the general path, and each of those forced a merge.

## What would reach the target

Nothing within applying would. At 5 s each, the hundred returning replicas spent about 510 of the run's 1,665 processor-seconds there. If it were free, twenty camps would still take about 43 s on that machine.

A returning laptop would have to take its hub's tables and not the log. It would trust its hub no more than now only if the primary sealed a sum over all rows, notices and orders, which no replica's numbering affects; today's sum covers only the fleet and its calendars.
It would then fetch the log later, for old results. We have not built or timed that. In the field each laptop has its own processor, and waits for the link.
