# A late commit changed a closed season's pay

A tester, a model, found it in release 0.4.0.

**How it showed.** A laptop woke after an archive, with the first copy of a book that its crew had resent. The closed season paid 10 hours before, and 6 after.

**Cause.** Each late word was barred from closed time, but it could still reach that through other words: it cut its retry short, withdrew an earlier copy, or said where a crew was.

**Fix.** The bar is gone. At each archive the timesheet settles the newly closed time from the log so far, and keeps those lines. The whole log can then only mark them `in_doubt`, and list other hours. That costs one more pass over each booking.

**Test.** `TestLaterCommitsOnlyMarkAndListInAClosedSeason` in `internal/timesheet/mishaps_test.go`. The stories compare the export at the archive with the last one.
