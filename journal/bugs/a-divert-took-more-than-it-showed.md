# A divert took more than it had shown

**Found by** a tester, a model, in Chromium.

**How it showed.** The dialog said that a crew would lose one unit for two hours. The crew then amended its booking, and lost two units for six.

**Cause.** `divert` named a booking, and not its version.

**Fix.** A book's `if_versions` names those, and a booking with another is not diverted; see [the design](../writes-that-check-what-was-seen.md). The suggested command has `--divert ID/VERSION`.

**Test.** `TestADivertTakesOnlyTheVersionsThatItNames`, `TestASuggestedDivertTakesNoMoreThanItShowed`.
