# The stream of changes was silent about tellings and priorities

**Found by** a tester (a model), in 0.4.0.

**How it showed.** No event came after a `told` or a new priority, though the list differed. `untold=true` got 400.

**Cause.** The list's sum had neither, and the route lacked the parameter. A stream for one owner had a second fault: its watcher didn't count a telling as news.

**Fix.** The sum has the telling and the priority, `Activity` has the tellings, and the route takes `untold`.

**Tests.** `TestAStreamOfChangesTellsOfATellingAndOfAPriority`, linked and in the dark.
