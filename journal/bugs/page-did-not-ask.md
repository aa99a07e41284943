# The page gave up a working unit, and booked 140 days, without asking

Found by the review of the page as a crew uses it, at 28fc2a94. An extension that met another booking took its fallback at once.

**Cause.** A fallback replaces the whole need, and nothing looked for that. Only the first day of a series was checked for an odd date.

**Fix.** Change reads the calendar of a working unit first, and asks if the new hours are taken. The last day of a series is checked too. A clash that the replica can't know of yet is still told only afterwards, as a change.

**Test.** `TestPageAsksBeforeGivingUpAWorkingUnitOrPlanningFarAhead` in `internal/lab/demo`.
