# A resent release was paid until the resend

A tester, a model, found it in release 0.4.0.

**How it showed.** A crew released a unit in a dark camp at 1 h. The server's disk was lost, and at 20 h the crew sent the release again with its ticket. The booking held 1 hour, and the timesheet paid 20.

**Cause.** The ticket of a release has its moment in `shown.at`, and not in `made_at`. The rules read both, and the timesheet only the second.

**Fix.** `madeAt` reads both, also in a plan's step. That mends old logs too.

**Test.** `TestAResentReleaseCountsFromItsFirstCopy` in `internal/timesheet/mishaps_test.go`.
