# A relief that started later was lost with the unit that it replaced

**Found by** the review of the clients at e9a4f496. 0.3.0 did not have it.

**Cause.** [Replace became an amend](page-replace-made-a-new-booking.md), with a need for the old unit until its relief starts. An amend is all or none, so a clash on that tentative unit also cost the new one, and the worked time.

**Fix.** If the booking is neither final nor covered, Replace is a plan whose second alternative has only the final part of that need. So is a later *Change* that restates it. If the booking has been edited and its final slots can't be read, there is no second alternative, so the relief can still be lost.

**Not chosen.** A fallback for the old unit. It may find nothing, and would send a third unit for an hour.

**Cost.** A plan is never urgent.

**What failed.** At first the second alternative left the old unit out altogether, and so dropped its final hours when only an extension was lost. The plan alone also kept the relief, but not the old unit's worked time, since its second alternative was shown nothing. From rules level 4 such a step regains what the shown one has recorded. Two amends, the first with only the relief, would have needed no rule, but would free the working unit between them.

**Test.** `demo.TestAReliefIsNotLostWithTheUnitThatItReplaces` and `TestReplaceKeepsTheFinalHoursOfAUnitWhoseExtensionIsLost`.
