# `book --instead-of` left the request with the old booking

**Found by** the review of the page at 28fc2a94, whose Replace made the same plan.

**Cause.** It was a book and a release. A running booking kept its request, so the new unit filled none, and a later cancel of the id that the crew knew freed nothing.

**Fix.** It is an amend, guarded by the version. Only with `--divert` or another `--request` is it still a plan, since no amend can do those. The first version refused both, which would have broken scripts for no gain. The second carried a number into another incident, which [had been mended before](a-replacement-took-the-wrong-labels-and-hours.md), and its test had been changed to match. That is a plan again.

**Test.** `e2e.TestAReplacementKeepsItsLabelsAndTakesNothingElse` and `TestSwappingAndBookingInsteadOfAnother`.
