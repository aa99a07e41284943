# A busy client never returned to its first replica

**Found by** the review that made [clients return](a-client-never-returned-to-its-first-replica.md), as a cost of that fix.

**How it showed.** A client that always had a call under way stayed at its second replica for good.

**Cause.** A look at the first replica counted only if the session could not have grown meanwhile. Otherwise a cut-off replica might be given the next write while it lacked the last.

**Fix.** A look that is served while the session is in use is followed by another as soon as the session has grown. A replica that serves that too is in touch with the other, so the client returns. Only writes and waits now count as under way.

**Not chosen.** To hold new calls back until the old ones have ended. Every 30 s that would delay bookings by two round trips, or by a whole wait.

**Cost.** The first writes after a return may be `pending` until the last ones have crossed. If the link fails just then, reads wait for it, as after any failover.

**Tests.** In `client/testdata/scenarios.json`, which all three libraries run: "a busy client returns to a first replica that keeps up with its session", and the one after it. Python's older test had a first replica that served any session, and now has one that lacks the later writes, as Go's has.
