# A repeated release was paid until the repeat

**Found by** a tester (a model) of the command line. It was the known cost of [an earlier fix](a-repeated-command-was-dated-back.md).

**How it showed.** A release got no answer, and was repeated with `--id` as the command advised. The timesheet paid the time between the two.

**Cause.** The repeat did not say how long it had waited. It once did, by the wall clock, and that erased worked hours in four ways.

**Fix.** It says so again, with each of those closed:

| What went wrong | Now |
|-|-|
| The clock was set between the tries. | The wait is the lesser of what the wall clock and the machine's uptime say. The difference of two uptimes is never more than has passed, even across a reboot, so no id of the boot is needed. |
| Another command under the id took its time. | Only the very same write is dated. |
| A dispatcher's repeat took hours that the crew had worked. | The rules take no time before its acceptance from an edit that is not the owner's. The timesheet [still did](a-dispatchers-repeat-unpaid-worked-hours.md). |
| Release 0.3.0 refused the parameter. | That release no longer runs beside this one. |

**Cost.** After a reboot the repeat counts from later than its first try, and pays too much as before. `--at` avoids that. The uptime is read in three ways, and only Linux's was run.

**Test.** `e2e.TestARepeatedEditCountsFromItsFirstTry` replaces the check that no repeat is dated, and `profile.TestAReadingIsNeverOlderThanBothClocksSay`.
