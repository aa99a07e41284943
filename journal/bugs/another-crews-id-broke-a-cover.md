# Another crew's id broke a cover

**Found by** the review of the known limits at 28fc2a94. Two programs counted from `tablet:1`, and the covered booking became a `conflict`.

**Cause.** A write was covered though any name could take its id.

**Fix.** Only an id with `.by=NAME` is covered. Any other is told why not, and still gets its camp's held unit, also by a retry at an office.

**Test.** `e2e.TestAnIDThatAnybodyCanTakeGetsTheHeldUnitButNoCover`.
