# A lone voter committed by a time that it had reason to doubt

**Found by** the review of the fixes for worked time, in three forms. A voter that was a week ahead rightly waited beside a camp, and rejected a fallback as `past` as soon as that link dropped. It did the same beside two office laptops that were right. And one that was put right, after it and its camp had both been fast, stayed a week ahead, which 0.3.0 did not.

**Cause.** A dispute lived in a link, laptops' clocks were thrown away, and the saved time simply outranked the voter's own. Each time the voter chose between two times without a third.

**Fix.** One rule, in `replica/clock_dispute.go`: a primary that is alone waits while anything contradicts its clock and nothing bears it out. The laptops of its site are witnesses. They can confirm its time or make it wait, and never give it another, since any may be stolen.

**Cost.** A lone voter that boots with a dead battery now waits until its clock is set, where it went on from the saved time. That time misses the hours switched off, so it could be wrong too.

**What was weighed.** A flag to drop the saved time. Linking any laptop does the same, and can't be left in a start script.

**Test.** `replica.TestAClockDisputeOutlastsItsLink`, `TestAVoterThatIsPutRightAloneWaitsForASecondClock` and `TestLaptopsStopALoneVoterWhoseClockIsFast`. `TestALoneVotersClockThatIsSetBackDatesNoCommit` now expects the wait.
