# A cancel erased a shift that had been worked

**Found by** the reviews of both pages at 28fc2a94. A finished bar on the board offered "Cancel booking", and its hours left the record without a word.

**Cause.** A cancel freed all of a booking's slots.

**Fix.** A cancelled booking keeps the time before the cancel's moment, and fills no request. Only `rewrite` erases that. The page calls it "Erase from the record", and says what follows.

**Test.** `booking.TestWorkedTimeOutlivesEveryEdit`, `e2e.TestReleaseKeepsTheTimeThatWasWorked`.
