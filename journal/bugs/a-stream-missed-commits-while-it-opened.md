# A stream missed the commits that were made while it opened

**Found by** a tester (a model), in 0.4.0.

**How it showed.** With the first replica frozen, `events()` missed 11 or 12 of 20 commits that came after it was asked.

**Cause.** A stream had no position until a replica answered, so each attempt started at that replica's present.

**Fix.** A library that has tried for over 3 s says so in `waited`, and the replica finds the commit of that time by a binary search of the log. If the opening itself takes over 3 s, as at a replica that wakes, the library opens the stream again in that way. The replica takes the present to be its last commit's time, or its own clock less a minute if that is later. So it errs toward older events.

**Not chosen.** To resume from the session's commit: a new client has none, an old one may be days behind, and other calls move it meanwhile. To ask all replicas for their commit at once: that fails when all are down, as with one URL.

**Cost.** Such a stream may begin with up to a minute of older events. A delay of under 3 s counts as the time of asking. A replica of 0.4.0 refuses the parameter, and the library then starts at the present as before.

**Tests.** `TestAStreamThatHasWaitedStartsThatLongAgo`. In `client/testdata/scenarios.json`, which all three libraries run: "a stream whose first replica is silent says how long it has waited", and the three after it.
