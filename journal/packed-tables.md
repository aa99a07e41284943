# Packed tables

[A flat ledger](a-flat-ledger.md) has since replaced the packed one.

**Decision.** Calendars and the ledger of writes keep each column in just the bits that its numbers need (`state/packing.go`).

**Figure.** The heap for 2.2 million writes went from 77.5 MB to 60.2, and applying a commit became some 18% slower.

**We would undo** it if a laptop's CPU came to matter more than its memory.

**What is gone.** Records no longer hold a fingerprint (*print*), and the bulk loader is gone. Commit 3a356a2 is the last that has them. Calendars now have [leaves of whole words](following-the-log.md).

## The problem

A laptop took 155 to 167 MB where 150 are allowed, and owners were about to add to every record. Of 84 MB
that were live, a heap profile gave 36 to the ledger, 26 to calendars and 8 to ids. Every megabyte there
costs about 1.3 of resident memory, since the collector's room and what the runtime holds back both follow
the heap. [Tuning had gained little](laptop-cost.md).

## The choice

The numbers in one calendar, or in one chunk of 256 records, lie close together. So each keeps, for every
column, a base and a width, and its rows have just those bits (bf7b9f6, now `state/packing.go`). A value that doesn't
fit has the rows laid out again. Nothing is assumed of the data: bookings in the year 9999 make their own
calendar's rows wider, and no others. A hold went from 12 bytes to 8, and a record from 16 to 12. The newest
256 chunks stay plain while they fill. A UUID is kept as its 16 bytes (6402b75).

In `booking`'s benchmarks, four runs of each build at the same time on a busy machine:

| | plain | packed |
|-|-|-|
| heap for 2.2 million writes, MB | 77.5 | 60.2 |
| more for a view of 200,000 tentative writes, MB | 52.4 | 41.7 |
| applying a result, ns | 1,140 to 1,450 | 1,310 to 1,630 |
| executing a write, ns | 3,450 to 5,140 | 4,280 to 5,250 |
| replaying a tail on a fork, ns a write | 4,060 to 5,370 | 3,990 to 5,130 |

It is not free. Applying is some 18% slower, and a laptop that only had this change took 0.0567 cores
beside 0.0538.

## A wrong guess

We expected 23 MB less resident memory, and got 10 or 18, depending on the length of the history. The heap
had 95 MB of spans in use for 76 MB of objects. A laptop that had followed the same history live had 70 for 65,
so the holes came from the start: calendars that grew during the bulk load left their old rows among those
that stayed. They now grow in slabs of their own (0c049f3), which all go at the end, and a restart leaves 66 for 61.

## Built and taken out: no old prints

A write's print, the fingerprint that tells its retry from a different write, is a third of a packed record. We let replicas outside the commit group drop them from packed chunks,
and had `Submit` look them up in the history. Laptops then took 121 MB beside 154; with prints and before
UUIDs were packed, 132 in a later run.

Seed 86 of the simulation failed, since it holds every replica's state to the prints in its history. That
check could have followed `Submit`. But a tentative execution can't wait for the disk, and would call a conflict
under an old id a duplicate, where the plain replay that views are compared with does not. Clients are not
shown that verdict, but 10 MB that we don't need were no reason to loosen two checks. The prints stay.

## Only weighed

- **Tables outside the collected heap.** They have no pointers, so they cost little to mark, and the room that
  they earn can be set with `GOGC`. Forks share rows, so freeing them would take finalizers or counts.
- **Calendars in pages of one size.** No holes and no long shifts, but pages four fifths full, and three
  quarters more objects to mark.
- **Variable-length rows**, at about 6 bytes a hold: every check would have to decode its way to a hold.
