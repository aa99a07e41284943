# A booking that was shortened twice was lost whole

**Found by** the second review of the core at 28fc2a94. The book and the first release clashed, and the second release left only free hours. There was no booking.

**Cause.** A release that could not revive its lost book gave it up for good.

**Fix.** At level 4 only a cancel does so, or a release that was shown to leave nothing.

**Test.** `booking.TestASecondReleaseRevivesWhatTheFirstCouldNot`.
