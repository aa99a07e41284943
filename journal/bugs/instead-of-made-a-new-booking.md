# `book --instead-of` left the request with the old booking

**Found by** the review of the page at 28fc2a94, whose Replace made the same plan.

**Cause.** It was a book and a release. A running booking kept its request, so the new unit filled none, and a later cancel of the id that the crew knew freed nothing.

**Fix.** It is an amend, guarded by the version. Only with `--divert` or another `--request` is it still a plan, since no amend can do those. The first version refused both, which would have broken scripts for no gain.

**Test.** `e2e.TestAReplacementKeepsItsLabelsAndTakesNothingElse` and `TestSwappingAndBookingInsteadOfAnother`.
