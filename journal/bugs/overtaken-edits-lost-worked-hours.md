# An edit that was overtaken lost the hours that were worked by it

**Found by** the reviews of the rules for worked time after 0.3.0, as WORKED-1 and WORKED-6. A crew booked or extended in a dark camp, and cancelled or amended at an office before the link returned. The hours in between were only `shown_then_lost`.

**Cause.** The later write changed time from its own moment on, but stopped the earlier one whole. The exceptions to that missed cancels, books, plans' steps and amends with a label.

**Fix.** [An overtaken write counts until the next one's moment](../overtaken-edits.md).

**Tests.** `booking.TestASessionsEditsLeaveTheSameHoursInAnyOrder` and `booking.TestAnOvertakenWriteCountsUntilTheNext`.
