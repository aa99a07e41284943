# `import` guessed what the columns that it doesn't read might mean

**Found by** the review of the fixes for the command line. A shift whose only mark was ✗ was booked, and 8.3.2027 was read as 8 March.

**Cause.** Five patterns and two lists of words looked for "broken" or "cancelled" in ignored cells. Each review found a spelling that they missed.

**Fix.** The patterns are gone. In a row without `in_service` or `status`, an unread cell that is not empty is refused, unless `--ignore` names its column. A dotted date is refused if it has two readings.

**Cost.** A script that imports a file with more columns needs `--ignore` for each. The refusal gives the flag.

**Test.** `exchange.TestATableWithTwoReadingsIsRefused`, `TestAnIgnoredColumnThatCallsAUnitBrokenRefusesItsRow` and `TestADoubtfulShiftIsRefusedWithItsLine`.
