# A late put erased the mark of an outage

A tester, a model, read it in the code of release 0.4.0.

**How it showed.** A dark camp put a unit in service at 7:00, and that committed at 15:00. The office had taken it out of service at 8:00. The timesheet had no mark for those 7 hours.

**Cause.** A put ended every outage from its making on, even one that began later.

**Fix.** An outage that began after a put was made lasts until that commits.

**Test.** `TestTimeOutOfServiceIsPaidWithAMark` in `internal/timesheet/sheet_test.go`.
