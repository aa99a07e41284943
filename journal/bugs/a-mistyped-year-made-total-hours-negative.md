# A mistyped year made an incident's total hours negative

**Found by** the review of the clients at e9a4f496.

**Cause.** A `time.Duration` holds only 292 years.

**Fix.** The export counts seconds.

**Test.** `TestAMistypedYearOverflowsNoTotalOfHours`.
