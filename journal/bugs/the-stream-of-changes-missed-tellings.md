# The stream of changes was silent about tellings and priorities

**Found by** a tester (a model), in 0.4.0.

**How it showed.** No event came after a `told` or a new priority, though the list differed. `untold=true` got 400.

**Cause.** The list's sum had neither, and the route lacked the parameter. A stream for one owner had a second fault: its watcher didn't count a telling as news.

**Fix.** The sum has the telling and the priority, `Activity` has the tellings, and the route takes `untold`.

A random test of the sum then found one more field, 132 times in 24 histories: `by`, where that is whoever has the lost slot now. Nothing stores it, so a stream now spells out its changes for the sum. It does so only for lists of up to 1,000, since that is about ten times the work of a look. A stream for one owner is not woken by others' bookings, and finds such a difference at its look every 10 s.

**Tests.** `TestAStreamOfChangesTellsOfATellingAndOfAPriority`, linked and in the dark, and `TestTheSumOfAListOfChangesDiffersWheneverTheListDoes`.
