# A camp that was ten seconds behind took that for five

**Found by** the case for "a camp that was behind covers a unit that was booked before the outage", which still failed in one run of four after its first fix.

**Cause.** A replica timed one horizon at a time. If that came within 5 s, it began to time the present horizon from then, though it might have heard of it 5 s earlier. So a commit could be 10 s overdue and not count as owed. A broken link also set the timer back.

**Fix.** The replica notes when it first heard of each horizon, four times a second, and goes by the oldest that it has not reached. A broken link leaves those notes alone.

**Test.** `replica.TestLagCountsFromWhenEachCommitWasHeardOf`.
