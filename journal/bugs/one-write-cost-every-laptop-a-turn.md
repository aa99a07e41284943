# One write that a server couldn't take cost every laptop a turn

xsettle-3. The fix for [the backlog that came sixteen times](each-laptop-sent-a-returning-server-the-backlog.md) caused this, and it was never released.
A turn lasted its full 5 s while anything that its holder's Hello had named was still missing. A thief who had signed two versions of his stream, one for the server and one for the laptops, left such a write in every Hello.
So each laptop sat out a turn with nothing to send. The sixteenth kept the only copy of its new bookings for 75 s, and a larger camp would have waited longer.

Now two turns that run out with fewer than 2,048 new writes end the waiting for all, and each is told what has come by then. `replica.TestAWriteThatCannotBeTakenDoesNotCostEveryNeighbourATurn` shows it: the wait is 10 s.

The cost: a server that can take next to no writes for 10 s, as when it is fetching many commits first, is then sent the backlog by all its laptops at once, as it was before the turns.
