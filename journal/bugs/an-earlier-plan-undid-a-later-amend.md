# An earlier plan undid a later amend

**Found by** the reviews of the booking rules and of the clients at 28fc2a94.

**Cause.** There were two. A superseded step counted as any failure, so the plan went on to an alternative that cancelled the booking. And a step without an id of its own had no counter, so nothing ordered a copy whose answer was lost.

**Fix.** An alternative that fails with a superseded step rejects its plan. A step without an id has its plan's counter. That is in the rules, and not in the clients, so it also holds for curl and for old programs.

**Test.** `booking.TestAnEarlierPlanUndoesNoLaterEdit`.
