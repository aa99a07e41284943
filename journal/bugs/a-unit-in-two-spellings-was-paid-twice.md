# A unit in two spellings was paid twice

A tester, a model, found it in release 0.4.0.

**How it showed.** A dark camp added a hired tender as `wt-9`, and the office as `WT-9`. Each booked it. The fleet ended with one unit, and the timesheet paid 17 hours for 10, with no mark.

**Cause.** An answer has its replica's spelling, and the timesheet grouped claims by that exact text.

**Fix.** Every word gets the fleet's spelling once the log has been read. The fleet also learns units from rows, in case the log lacks their puts.

**Test.** `TestAUnitIsOneInAllItsSpellings` in `internal/timesheet/mishaps_test.go`. The stories now hire units in the dark.
