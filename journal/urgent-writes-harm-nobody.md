# An urgent write goes ahead only where that harms nobody

**Decision.** An express copy may cost a waiting write a slot for which both ask, and nothing else that its replica can foresee. Where in doubt, the write queues.
This takes back part of [the decision that urgent books take what is free](urgent-books-take-what-is-free.md). No format changes, and no result depends on it: the camp queues, or the primary declines.

## The problem

Testers (models) showed six ways in which an urgent book did harm in one dark camp, all in plain use. It passed a duty limit, took a waiting booking's request, was rejected for passing the book that it named,
got a broken unit, cost another crew a booking over time that was given back, and took a covered slot. Each came of a rule that `AsUrgent` didn't know.

## What was built

The backlog's index now has the slots that every waiting write was shown, and request numbers. From those the camp works out *guarded* time: what lies within a duty limit's reach of waiting hours, and what a waiting write asks for and a later one gives back.
A write that would first try such time queues. For its fallbacks the units go into the hint, as broken ones do, and the primary declines a copy that gets unshown time on one. A primary of 0.4.0 reads that hint too, but lets a search through that had no first choice.

## What failed

- **Queue every write that its camp has refused for more than a clash.** It queued plain clashes too, since the recorded answer did not tell them apart. With guarded time and request numbers, the cases that we know don't need it.
- **Queue behind any waiting `put_hold`.** That queued writes behind a hold that had been released. Only another site's hold that is still in the view counts.
- **Guard the slots of all cancelled bookings.** That mends [a third crew's loss](bugs/an-urgent-book-of-a-cancelled-slot-cost-a-third-crew.md). But 24.0% of the crowded test's urgent books then wait, and `TestAnUrgentWriteIsQuickAfterTheHubHasChangedVoters` fails. Sparing only books without fallbacks failed it too, and so did asking whether any write between the book and its cancel has a unit of that kind. That write's aircraft was 520 km away. The camp now asks whether a fallback could reach the unit.
- **Have the primary decline whatever the camp has not vouched for under a limit.** That would also decline a copy that has passed nothing. The hint has a sum of the limits that the camp knows for the write's units instead. A search that gets a limited unit unshown is declined in any case.

Which ids a write builds on is one list, `buildsOn`, for `AsUrgent` and `DependsOn`. The rest stays apart on purpose: the primary also makes a write wait for what is in its slots, and an urgent one is meant to pass that.

## What it costs

The counts are of 10,800 random urgent books behind 900 waiting writes on 30 units, a quarter of them amends, with no duty limit (`passed_test.go`). That fleet is far more crowded than a real one.

| | before | after |
|-|-|-|
| Queued at the camp | 153 | 1,047 |
| Declined at the primary | 1,145 | 1,430 |
| All that wait | 12.0% | 22.9% |
| To index 200,000 waiting writes, in slices | 0.15 s | 0.4 s |
| To judge one urgent book behind them, under the replica's lock | 0.2 to 0.4 ms | 10 to 15 ms, or 18 to 20 with a limit on all 5,000 units |

Before cancelled bookings and changed units counted, 15.6% waited. The times are from then, and are the best of 20 or more, on an overloaded machine. The index takes 32 more bytes for each waiting slot. Under a duty limit, every urgent book of a unit with waiting hours in reach queues, however few they are; we did not count those. A real return was not timed.

## What is left

The camp doesn't know which fallback a waiting write will need after a plain clash.
