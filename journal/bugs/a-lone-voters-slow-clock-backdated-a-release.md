# A lone voter's clock that was set back erased hours

**Found by** the review of the fixes for worked hours, at c9c48c95. It was a regression: 0.3.0 kept them.

**Cause.** The new rules believe no moment that is later than its commit. A primary with no other clock in reach went by its own as soon as that was set.

**Fix.** It never goes back behind the last time that others bore out.

**Cost.** If a voter and its only camp were both fast, and the voter is put right while alone, it stays ahead. That ends when a second clock agrees with it, or at a restart once the saved time has passed. We tried forgetting the time at each restart, and one slow clock then erased hours again. The voter can't tell the two cases apart, and the promise is about one wrong clock.

**Test.** `replica.TestALoneVotersClockThatIsSetBackDatesNoCommit`.
