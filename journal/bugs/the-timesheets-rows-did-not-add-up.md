# The timesheet's rows did not add up to their total

A tester, a model, found it in release 0.4.0.

**How it showed.** Thirty sorties of 20 minutes added up to 9.90 hours, under a total of 10.00.

**Cause.** Each row was rounded to two places, and the total by itself.

**Fix.** Hours have six places where two are not exact. We did not carry the remainder from row to row, since a row's figure would then depend on the filter, and could change in a closed season.

**Test.** `TestRowsOfHoursAddUpToTheirTotal` in `internal/exchange`.
