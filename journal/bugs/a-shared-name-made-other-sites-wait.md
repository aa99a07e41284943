# One site's costly writes held up sites that only shared an author's name

order-1. The mend of [reads-2](amend-passed-its-booking-at-a-busy-primary.md) has a write wait for one that it depends on, even behind another site's costly backlog. Its session must not pass it, and the primary took the author for the session.
So if dispatchers at several sites used one name, one dependent write stopped each site at which that name then wrote, for as long as the backlog lasted.

Now only that session waits. A write that overwrites names its session's waiting writes already. A book, a cancel or a `seen` has a hint with two bytes for each other stream in which its session has any (`booking/depend.go`).
`bayou.TestOnlyAWaitingWritesOwnSessionWaitsWithIt` and `replica.TestABookSaysWhereElseItsSessionHasWrites` show it. The hint is of level 2, and costs a client that moves between replicas about five bytes a write.
A cancel or a `seen` that was accepted without hints, as by release 0.1.0, may pass such a write of its session at level 2. It still passes none that it depends on.

**What is left can't be avoided.** Let a camp make costly writes and then a booking. Let a second site, which has seen that, amend the booking and then make any other write.
The amend must follow the booking, or it is rejected for good. The booking must follow the costly writes, since they may take its slot and each site's own order is kept. For the same reason the last write must follow the amend.
So every order that gives the right results has the second site wait for the costly writes. Nor can the primary know that a waiting write will change nothing without deciding it, which it can't do before the writes ahead of it.

To pull the booking forward, or to let the rest of the second site pass the amend, would give up a site's own order: two crews of one camp who were shown different slots could then take each other's. We did not build that.
