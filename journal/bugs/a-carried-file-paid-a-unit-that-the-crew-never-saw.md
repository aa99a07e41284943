# After a carried file, a unit was paid that the crew never saw

A tester, a model, found it in release 0.4.0.

**How it showed.** A dark camp's file was read at the office at 3 h, and a book committed with its fallback. No stick went back. The camp showed T-14 for 30 hours, and the timesheet paid T-22 for 27 of them, with no mark.

**Cause.** The timesheet took a write's commit for the time at which its site learnt the result.

**Fix.** A word that has waited goes on holding until the crew's late acknowledgement, or an earlier sign that its site is in touch. Both units have a mark meanwhile. The log doesn't say that a write came in a file, so without an acknowledgement the committed unit is still paid, with a mark. That is now among [the limits](../../spec/limits.md#pay), and [the decision](../doubtful-pay-has-a-mark.md) has the other options.

**Test.** `TestAWordHoldsUntilItsResultCanHaveComeBack` in `internal/timesheet/mishaps_test.go`.
