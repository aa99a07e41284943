# The timesheet of a mistyped name was empty

Two testers, models, found it in release 0.4.0.

**How it showed.** `export --format hours --resource T22`, for T-22, left that unit out and exited 0. So did a mistyped `--incident`.

**Cause.** The flags only filtered the rows.

**Fix.** It exits with 5 for a unit that neither the sheet nor the fleet has, and for an incident that has no hours at any time and is not registered.

**Test.** `TestTheHoursOfAMistypedNameAreNotFound` in `internal/lab/e2e`.
