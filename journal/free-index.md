# Searching a full fleet

**Decision.** Searches remember which resources they have found taken, as one bit for each resource and each cell of time, and later searches skip those (`state/taken.go`).
Nothing builds this index ahead of time. A new hold doesn't touch it, a released one clears its bits, and it never exceeds 8 MiB.

**Figure.** Against 4,000 fully booked tenders a write takes 11 µs instead of 500. On real processes, a camp's 200,000 such bookings settled over `geo` in 5 s instead of 79.

**We would undo it** if searches in a full fleet ranged over more time than the index holds. With 4,000 resources that is 170 days of quarter hours, or 58 days of windows on odd minutes. Beyond that it speeds up fewer and fewer searches.

## The problem

A search tries resources nearest first, and usually ends after a few. When all are taken, it looks at every calendar within reach, and that is just when crews need their answers.
The benchmarks had missed it because their fleet always had something free nearby. The simulation and `torture` have small fleets.

## The options

`BenchmarkFullFleet` has 4,000 tenders that are taken for two weeks, and a backlog that falls back on the nearest within 300 km. In the first three columns the backlog asks for a quarter of an hour.
In the last, holds and requests start on any minute, and the holds have gaps of up to nine minutes. These are single runs on a busy machine, in µs for each write. The first two rows ran 10,000 writes, and the others 50,000.

| | one long hold each | many short holds | 2% free | odd minutes |
|-|-|-|-|-|
| No index | 500 | 1,100 | 70 | 1,118 |
| For each resource, the last unbroken run of holds that a search met | 10 | 3,019 | 149 | 4,189 |
| Cells of one minute | 230 | 454 | 140 | 439 |
| Cells of 15 minutes | 9 | 13 | 12 | 53 |
| **Cells of 240, 15, 5 or 1 minutes, chosen to fit the window** | 11 | 13 | 10 | 31 |

One remembered run is enough for the case that showed the defect, and worse than nothing for short holds. Cells of one minute are exact, but two weeks of them outgrow the 8 MiB.
Cells of 15 minutes do nearly as well as the mixture, but can tell nothing about a window that contains no whole cell.

An exact index that every write keeps up to date was weighed and not built. Every laptop would pay for it on every commit, though most never search a full fleet.

## What we guessed wrong

At first every search used whatever part of the index existed. In ordinary traffic that cost about a tenth of the profile, because most searches end after a few calendars and the index was never in the processor's cache.
Now a search turns to it after meeting 32 taken resources, or at once if that part of the index already tells of half the fleet.

## Why it can't change a result

A set bit means that a hold overlaps the cell, and a clear bit means nothing, so a resource that is not skipped is still checked against its calendar.
The [budget](search-budget.md) is charged by the number of resources in the search's band of latitude, whether they were skipped or not.
An overlay has an index of its own, which is dropped when the overlay is emptied.
