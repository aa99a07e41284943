# Replace on the page made a new booking

**Found by** both reviews of the page at 28fc2a94. Replacing twice left two final units, a later cancel freed nothing, and the note was lost. The crew was told that it had nothing. A relief that started later ended the old unit at once, and a healthy second unit was lost to its own old booking.

**Cause.** Replace was a plan that released one booking and made another. Nothing tied the two together, and each had its own idea of now.

**Fix.** Replace is an amend. It adds a need that keeps a working unit until its relief starts. Rebook was made one too, and [that was undone](page-late-rebook-undid-a-later-change.md).

**Test.** `demo.TestReplacingTwiceLeavesOneUnitAndACancelFreesIt`, `TestReplaceKeepsAWorkingUnitUntilItsReliefStarts` and `TestReplaceLeavesTheOtherUnitOfARunningBooking`.
