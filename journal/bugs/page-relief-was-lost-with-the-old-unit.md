# A relief that started later was lost with the unit that it replaced

**Found by** the review of the clients at e9a4f496. 0.3.0 did not have it.

**Cause.** [Replace became an amend](page-replace-made-a-new-booking.md), with a need for the old unit until its relief starts. An amend is all or none, so a clash on that tentative unit also cost the new one, and the worked time.

**Fix.** If the booking is neither final nor covered, Replace is a plan whose second alternative leaves that need out.

**Not chosen.** A fallback for the old unit. It may find nothing, and would send a third unit for an hour.

**Cost.** A plan is never urgent.

**Left.** The second alternative was shown nothing, so it regains none of the old unit's worked time. That is lost with the book, as it would be without Replace, and the export marks it. 0.3.0 kept it. Two amends, of which the first has only the relief, would keep it, but would free the working unit between them. The rules could instead give a step what the plan's shown step has recorded of its booking.

**Test.** `demo.TestAReliefIsNotLostWithTheUnitThatItReplaces`.
