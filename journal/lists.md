# Lists, and 2,000 open pages

**Decision.** A list of one owner, crew or incident reads an index that says which keys have *ever* had that label. Each part of it is built when a list first needs it. Any other list reads the calendars only as far as its page can reach.
One watcher looks at the replica for all event streams, and wakes those whose owners have news. The page gets its status and its cues from its one stream, and polls nothing while it shows a crew's bookings.

**Figure.** A camp's server with 2 million bookings and 2,000 open pages acknowledged writes within 46 ms at p99, and answered the pages within 32 ms. At 172bb3d7 about 75 pages saturated it.
That is one run at 443c9543 of `emberlab bench surge --size small --camps 1 --rate 300 --duration 40s --phones 2000 --seed 7`, on a host that was short of processors.
**In it a crew heard of a cancel after 1.7 s at the median and 6.6 s at p99, where the aim is 1 s.** We have mended [the likely cause](#who-is-woken) since.

**We would undo** the lazy index if its first build became too long a pause. It holds the lock for one scan of the records. We would take reads off the lock if dispatchers read everybody's changes often, since that list still reads them all.

## The index

An exact index would have to be undone with each tentative write, and copied with each fork. One that only grows needs neither, and serves the tables and all their overlays at once. A list checks each key against its own view.
It keeps a word of 32 bits for each page of keys, and a client's keys fill pages. So an owner's part is small, but an incident's can take 8 bytes for each booking. We did not measure that, nor what the index adds to a flood once it exists.

These are milliseconds for a page of 1,000, among 2 million bookings and 300,000 changes, with one resource in twenty out of service. They are the best of five runs of `go test ./internal/booking -bench Lists`, side by side at a load of 60 to 100 on 32 cores.

| | scan, before c94c4992 | index |
|-|-|-|
| One owner's bookings | 18.6 | 2.1 |
| One crew's | 19.9 | 1.0 |
| One incident's | 19.5 | 7.4 |
| Everybody's, from the calendars | 57.8 | 22.8 |
| One owner's changes | 61.6 | 8.4 |
| One crew's | 199 | 2.4 |
| One incident's | 199 | 17.4 |
| Everybody's | 383 | 402 |

A crew with no bookings took 21 ms, and now takes 3 µs. Building a part took about 0.3 s on that machine.

A steady list of everybody's bookings still read every record: 58, 148 and 471 ms a page among 2, 6 and 20 million. Each chunk of 512 keys now keeps its earliest and latest commit, and a page takes 10, 9 and 12 ms.

**A trap:** an undo can bring back a row that was replaced before the index was begun. So an overlay adds its rows again when it goes back past that point.

| option | |
|-|-|
| A summary for each chunk of records, made again when the chunk has changed | Not built. It costs a commit nothing, but an overlay of 200,000 writes would need a second design. |
| A heap that merges the calendars | Not built. Reading each calendar up to the page's present end is shorter, and we reckoned that it looks at about ten times as many claims. |
| Snapshots, so that reads need no lock | Not built. A snapshot makes each later commit copy what it changes, and a crew's list now holds the lock only briefly. |

## Who is woken

Every stream used to count its owner's changes after every commit, within a shared twentieth of the lock. Now the tables note the last commit that changed each owner's rows.
An overlay is rebuilt again and again with the same rows, so for it the watcher sums what the rows say, in one pass for all owners. Notes at each change of an overlay would have woken every crew with a waiting write at each rebase, and missed what an undo restores.
Woken streams look one at a time, so that a write never queues behind 2,000 of them.

**A wrong guess:** at 443c9543 any outage woke every stream, since we took outages to be rare. The benchmark's traffic has them, and the watcher rests for a multiple of what a round has cost. That is the likely cause of the 6.6 s.
Now an outage wakes only the owners of the bookings in it.

## The first design: no index

Until c94c4992 each page was one pass over the packed records. With 2 million bookings that took 44 to 55 ms through the API. The labels added 3.4 MB to the tables' 57, and 12% to the time of applying a booking.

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

### Changes

Notices were short rows in pages of 64 keys, each with a 64-bit filter of its owners. Keys are handed out by client, so a page has few owners. The list must count all its changes, so it reads them all.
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
