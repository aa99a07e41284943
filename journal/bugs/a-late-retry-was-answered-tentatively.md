# A late retry was answered tentatively, and not by its ticket

tickets-1. A replica's log had a write's commit, but its view lagged and still showed the write as tentative. A retry with `stale=ok` was answered from that view, by a new copy.
A ticket is not used once its write is final, so that copy recorded another `shown` than the first. It decided nothing, but the specification promises the same `shown`.

Seed 451202972 of the independent check showed it. Such a retry now gets the final result, from the log or a receipt, and adds no copy. `replica.TestARetryGetsItsFinalResultThoughTheViewLagsBehindThat` guards that.
