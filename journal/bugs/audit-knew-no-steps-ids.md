# `audit` raised a false alarm at a write that had lost its id to a step

**Found by** the review of the operator's tools at 28fc2a94. Nothing after that commit could be audited.

**Cause.** The audit's table of ids had no steps. For the same reason it never compared a booking whose version is a step.

**Fix.** A plan owns the ids that the state gives it. In a log whose bodies are gone, a `conflict` with no known first write passes, since a step may have its id.

**Test.** `audit.TestAWriteThatLostItsIDToAStepIsNoAlarm`.
