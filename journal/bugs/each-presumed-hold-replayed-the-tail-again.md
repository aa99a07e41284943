# Each presumed hold replayed the tail again

xcovers-6. A replay started again for each hold that it [presumed](a-camp-shows-its-covered-booking-lost.md), and did so within one step of the replica. With 200 holds and a late write in each, a tail of 400 writes took 60,300 executions, each time that it was built.
A reader of that mend found this, and no release had it.

The primary puts all the holds of a site in force together, so a view now presumes them together. `bayou.TestManyHoldsOfOneSiteStartTheReplayAgainOnce` shows it.
If the presumption is wrong, it is now wrong for all of that site's holds. A view that has covered writes of many sites may still start again once for each.
