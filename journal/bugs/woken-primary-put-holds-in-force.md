# A primary that woke from a freeze put every dormant hold in force

commit-4. After a primary's machine had been frozen for 30 s, other sites' bookings of free units were rejected for good with `on_hold`, although the camp had been connected throughout.

The steward took its own pause for the camp's silence. Its `switch_hold` was an ordinary write, so the next primary committed it.
Now a voter that finds a gap of 10 s in its own ticks listens for 15 s before it puts any hold in force, as it does after a start. Waiting only until it has stepped down would not help a cluster with one voter.

`replica.TestAPrimaryThatWakesFromAFreezeListensBeforeItPutsAHoldInForce` shows it. The cost is that a hold can come into force up to 15 s later after such a freeze.
