# A plan's step was called unknown while it waited

**Found by** a model that read the code after 0.4.0. It was then shown on one log, and not on real processes.

**How it showed.** Two waiting plans had a step with the same id. The first left the camp's tail without taking that id, as when a thief has another write committed in its place. The camp then found no waiting write under the id.

**Cause.** The tail remembered only the first plan with each step's id. An earlier mend had looked for a successor only among the copies of the same plan.

**Fix.** The tail keeps all of them, in the order in which they came. That mend's special case is gone.

**Test.** `TestAStepIsStillFoundWhenAnotherPlanWithItsIDIsTakenBack`.
