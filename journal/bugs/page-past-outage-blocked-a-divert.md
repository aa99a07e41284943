# An outage that was over marked its booking, and blocked Divert

Found by the review of the page as a dispatcher uses it, at 28fc2a94. Two outages also lay on each other, the Divert form began with the last crew typed, and a divert that worked was reported as a substitute.

**Cause.** The board and the check went by the whole slot, though a divert takes only time still to come.

**Fix.** Both go by that time. Outages that overlap get a lane each, and the form begins without a crew.

**Test.** `TestOutageThatIsOverMarksNothingAndBlocksNoDivert` in `internal/lab/demo`.
