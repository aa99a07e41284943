# A pending plan stopped pay by steps that it never took

A tester, a model, read it in the code of release 0.4.0.

**How it showed.** A plan was answered `pending`, and then rejected or logged as a duplicate. The cancels and releases of all its alternatives ended the crew's pay.

**Cause.** A crew needs no answer to stop work, so a pending cancel counts at once. That is not so for a step that is meant only together with others.

**Fix.** A rejected step is only listed if its plan has other steps or a condition. A duplicate leaves out the steps that the first copy has left out.

**Test.** `TestAPendingPlanStopsNoWorkByAStepThatItHasNotTaken` in `internal/timesheet/mishaps_test.go`.
