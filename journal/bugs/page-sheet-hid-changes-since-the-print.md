# The sheet hid changes since the print

Found by the review of the page as a dispatcher uses it, at 28fc2a94. A line that its crew had not acknowledged said only NEW, as it had on the paper. A repair truck was also listed under air operations.

**Cause.** The one remark replaced the other, and any kind with "air" in it counted as flying.

**Fix.** A line has both remarks, and says what the paper had. "Air" must be a word.

**Test.** `TestSheetMarksChangesSinceThePrintThatNoCrewHasSeen` in `internal/lab/demo`.
