# A cut-off voter exported worked hours under a tentative incident

A tester, a model, found it in release 0.4.0.

**How it showed.** A running booking moved from Cedar to Pine at a voter that was cut off. The plain export gave Pine all its hours, and Cedar none.

**Cause.** A slot is divided by the booking's history, which has only commits. The last part gets the present labels, which may be tentative.

**Fix.** The export also divides it where a waiting write has changed the labels, going by the handover's list of those.

**Test.** `TestAnExportAtACutOffVoterLeavesWorkedHoursWithTheirIncident` in `internal/lab/e2e`.
