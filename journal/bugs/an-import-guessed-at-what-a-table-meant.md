# An import guessed at what a table meant

**Found by** the check against other systems' bug reports at 28fc2a94, and the reviews of the clients at 28fc2a94 and f0f7bf1d.

**How it showed.** It read "(UTC -7)" as UTC and "(Mountain)" as local, booked cancelled rows, took shifts for a fleet, and passed a request of 35 rows in a dry run.

**Cause.** What no pattern matched was ignored.

**Fix.** The whole remark of a time's heading is its zone, and each of those tables is refused by line.

**Test.** `TestATableWithTwoReadingsIsRefused`.
