# The audit blamed an amend that only set labels

**Found by** the second reading of the judges at e9a4f496. We gave the audit's stateless check the 5,000 logs of `sim.TestTheModelAgreesOnEditsThatOvertakeEachOther`, and it refused 36 of them.

**Symptom.** Where a replica lacked an earlier body, `emberline audit` would report a true log as a mismatch: "has slots that it didn't ask for".

**Cause.** If a later edit has superseded an amend's needs, the amend still sets its labels. It is then `booked`, with the slots that the booking has. The check held those to the amend's own needs.

**Fix.** Such an amend may leave its booking as it was. The audit now follows each booking's slots from the last missing body on, so it still refuses any others. It also holds a `superseded` book or amend to the time that was asked for or held, where it used to pass any slots.

**Test.** `audit.TestAnAmendWhoseNeedsAreSupersededIsNoAlarm` and `audit.TestAnOvertakenWriteGetsOnlyTimeThatItAskedForOrHad`.
