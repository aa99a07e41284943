# A relief lost the hours of the unit that it replaced

**Found by** a test of the page after e9a4f496. A plan had two amends of a tentative booking. The book lost a clash, the second alternative revived it, and the worked time was gone.

**Cause.** An amend of a lost book regained worked time only from the slots that it was shown, and that step was shown none.

**Fix.** It then regains its `unsettled` time, which every step records.

**Test.** `booking.TestAnAlternativeThatWasNotShownRegainsWorkedTime`, `demo.TestAReliefIsNotLostWithTheUnitThatItReplaces`.
