# A busy camp served one commit for as long as its load lasted

**Found by** the runs with a machine for each camp, and on one machine by the review of the links at 28fc2a94.

**How it showed.** Its log kept up with the primary, while its view stood still and most writes were answered `pending`.

**Cause.** A rebase had to reach the end of the tail, and got at most 15 ms a slice. On a machine that executed writes more slowly than they came, it never did.

**Fix.** Once a rebase has taken twice the steps that it began with, its goal is fixed: the view that is shown stands still, and the new one takes its place as soon as it has as much. In touch, that is when the shown writes have committed. New writes are `pending` meanwhile. A replay that readers wait for is likewise shown once it is overdue and has the writes that it began with.

We first gave it one and a half steps for each write that came. The view then moved, but the replays took the processor from the log, which fell 80,000 commits behind. Two steps for each of the shown view's failed too, since that view leaves out its neighbours' late writes and so needs fewer.

**Test.** `TestARebaseEndsThoughNewWritesCostMoreThanAReaderMayWait` and `TestReadersGetAViewThoughWritesComeFasterThanItsFirstReplay`.
