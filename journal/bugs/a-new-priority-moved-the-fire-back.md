# A new priority from a dark camp moved the fire back

**Found by** two testers, both models, on real processes.

**How it showed.** The office moved an incident by 34 km. A dark camp gave it only a priority, and after the return it was at its old place. It also came back if it had been removed.

**Cause.** `put_incident` replaced the whole row, so the command restated what its replica had.

**Fix.** The put can `leave` the position or the priority, and the two are superseded one by one.

**Test.** `TestAnIncidentsEditLeavesItsOtherField`, `TestAnIncidentsEditLeavesWhatItDoesNotName`.
