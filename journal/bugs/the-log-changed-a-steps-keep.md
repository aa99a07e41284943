# The log changed a step's `keep`, and `audit` called a true log false

**Found by** the review of storage at 28fc2a94, with `audit` after random traffic.

**Cause.** A false `keep` was left out of a logged step, which then took its plan's when it was read back.

**Fix.** A step of a plan with `keep` always states its own.

**Test.** `api.TestTheLogGivesEachStepItsOwnKeep`.
