# An amend of work that had begun was rejected for a duty limit

**Found by** the independent check, once. A tester, a model, traced it and showed it on real processes.

**How it showed.** A dark crew's book lost a clash, after its first shift was worked. Its amend, which avoided the clash, was rejected as `over_limit`, and the worked hours left the booking too.

**Cause.** An amend's answer is cut to its moment before its needs are filled. The exemption for begun work looked only at what was left, and at a booking that had already regained the worked time.

**Fix.** It is judged on the whole answer, against what the booking held.

**Test.** `TestADutyLimitBindsEveryBooking`, "but not an amend of work that has begun under a lost book".
