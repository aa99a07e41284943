# Lists without an index

**Decision.** Lists of bookings and of changes are one pass over packed rows, which keeps the first page in order. Nothing is indexed.
The number that a booking's record had for its owner now stands for its owner, crew and incident together.

**Figure.** With 2 million bookings, a first page of 1,000 took 44 to 55 ms through the API. One of everybody's 200,000 changes took 65 ms. The machine was very busy.
The labels add 3.4 MB to the tables' 57, and 12% to the time of applying a booking.

**We would undo it** if a replica had to serve many such pages a second, since each holds its lock. An index for one owner could then be built when that owner first asks.

## The options

These are the times of one core, for 2 million bookings with 595 owners and about 29,000 combinations of labels. Over a hundred other threads were running on 32 cores,
which made applying a commit three times slower than at a quieter moment. So compare the figures only with each other.

| design | everybody | one owner | one crew | a crew with none | cost for each booking that is applied |
|-|-|-|-|-|-|
| Merge the calendars by start, and look up each booking's labels | 4 ms | 930 ms | 2,601 ms | 4,052 ms | none |
| Keep a sorted list for each owner, crew and incident | not timed | | | | 7.9 µs and 55 MB, beside 4.3 µs for all the rest |
| **Scan the records** | 57 ms | 28 ms | 30 ms | 22 ms | none |

A record has the start of a slot but not its end, which `from` needs. A resource's slots never overlap, so one look at each calendar says from which start on its slots reach into the window.

All three designs need the labels. With a Go map for them, applying a booking took 23% longer than with owners alone, and looking them up in a batch beforehand changed nothing.
With an index of our own, whose memory is fetched ahead like the calendars', it takes 12% longer.
A crew name that is different for every booking would cost its length and about 30 bytes each time, for good.

## Changes

Notices are short rows in pages of 64 keys, each with a 64-bit filter of its owners. Keys are handed out by client, so a page has few owners. The list must count all its changes, so it reads them all.
With 300,000 notices, which took 10 MB, on the same busy machine:

| | everybody | an owner with 1,274 | one crew |
|-|-|-|-|
| Nothing out of service | 40 ms | 6 ms | 27 ms |
| One resource in twenty, which strands 88,000 bookings | 176 ms | 43 ms | 89 ms |

With about 70 other threads, that row was 99 to 118, 39 and 44 ms. So its first figure is at the limit of 100 ms that we set ourselves, and has yet to be measured on a quiet machine.
Most of the second row is waiting for the records of stranded bookings, which are read in the order of their keys. `go test ./internal/booking -bench Lists` times all of this.

A profile found no one waste to remove. A quarter of the time is spent waiting for those records, an eighth for the rows of notices, an eighth in sorting the stranded claims, and a tenth in finding the other slots of their bookings.
We tried two ways to wait less, each run beside the unchanged code while 60 to 100 other threads were running, and kept neither:

| | everybody, before | after |
|-|-|-|
| No sort; each resource's records are fetched ahead, and so is each page of notices | 129 to 152 ms | 133 to 158 ms |
| The same, with the claims grouped by chunk (least and median of 40 runs) | 106 and 136 ms | 92 and 119 ms |

The second took 40 more lines, and still missed the limit on that machine. To do much better, the counts would have to be kept up as commits are applied.
