# An urgent write held every other request up

pause-1. In [the fourth run of 30 minutes](../fault-runs.md#the-fourth-run-of-30-minutes) a laptop answered nothing for 1.5 s, which broke "no needless wait". **That this bug caused that pause is inferred:** the run's stacks were not taken, and the fifth run had no pause either. Nor had the sixth, which came after the fix.

An urgent book read all of its replica's waiting writes twice, under the replica's lock. A waiting divert that was sent again as urgent read them once more for each booking that it named. A batch can't be urgent.
We timed single steps at one laptop, on a busy machine. A third of its waiting writes were cancels.

| waiting writes | an urgent book, before | after | a divert of 16, sent again as urgent, before | after |
|-|-|-|-|-|
| 200,000 | 45 to 65 ms | 2 to 23 ms | 130 ms | 11 ms |
| 1,000,000 | 400 to 490 ms | 9 to 11 ms | 1,650 ms | 40 ms |

A replica now reads each write of a long backlog once, 8,192 in a tick, and keeps a few keys of it in a `booking.BacklogIndex`. An urgent write reads what the index still lacks, and then only the writes whose keys fit.
`replica.TestAnUrgentWriteDoesNotReadALongBacklogUnderTheLock` fails without that, and `booking.TestAnUrgentWriteReadsFewOfTheWaitingWrites` counts the reads.
`booking.TestTheIndexOfABacklogChangesNoDecisionAboutAnUrgentWrite` compares each answer with that of the old walks, on random backlogs.

It costs a laptop or a camp server with over 8,192 waiting writes 16 bytes a key. A plain book has one key, and a cancel four or five. The longest tick took 13 ms. No format changes.

An urgent write still scans the keys, so its time still grows with the backlog, as the table shows.

An attack on the fix found no changed decision, also on a real log with holes, parked writes and false receipts. It found three new costs, which are mended:

- Ticks took 12 s to index a million writes that came at once, as at a start, and the first urgent write read the rest in one step. That took 0.7 s, where the old walks took 0.1 s without a view and 0.35 s with one.
  Now each slice of a replay indexes too, and an urgent write that has no view to be judged on queues without reading anything. It takes 60 ms without a view, and 13 ms with one (`replica.TestTheFirstUrgentWriteAfterAStartDoesNotReadTheBacklog`).
  In one timing, the replay of a million writes took 7.0 s instead of 5.6 s. And a write that queues both for want of a view and because too many urgent ones wait is now told the first reason, not the second.
- Every tick walked all streams, of which a thief can start any number. With 100,000, an idle tick took 105 ms instead of 1 µs. Now only a tick after a change to the log walks them, and still takes that long (`replica.TestTheIndexOfABacklogCostsAnIdleTickNothing`).
- A thief's divert whose names all had the sum of the name sought was decoded 17 times. Now it is decoded once (`booking.TestAWriteWithManyKeysThatFitIsReadOnce`).
