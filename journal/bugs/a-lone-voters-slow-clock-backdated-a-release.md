# A lone voter's clock that was set back erased hours

**Found by** the review of the fixes for worked hours, at c9c48c95. It was a regression: 0.3.0 kept them.

**Cause.** The new rules believe no moment that is later than its commit. A primary with no other clock in reach went by its own as soon as that was set.

**Fix.** Until it restarts, it never goes back behind the last time that others bore out. At first that outlasted a restart too, and a voter whose only camp had had the same wrong zone could not be put right.

**Test.** `replica.TestALoneVotersClockThatIsSetBackDatesNoCommit`.
