# The libraries hid that a list lacked a closed season

**Found by** the review of the clients after 0.3.0.

**Cause.** A replica says so in a header, and no library gave its caller any way to see that.

**Fix.** A call takes a function that is told the time, as it does for stale answers.

**Not chosen.** To fail the call. A list without a window reaches into every season, so each program that lists bookings at a laptop would stop at the first archive.

**Test.** `TestAListSaysThatItLacksAClosedSeason`, and its twins in Python and TypeScript.
