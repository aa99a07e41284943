# A covered amend was lost to the crew's own amend that had been answered `rejected`

rules-4. A crew in a cut-off camp tried T-31, was refused, and amended to T-22, which was called covered. Somebody freed T-31 meanwhile, so the first amend succeeded at its commit, and the covered one failed its `if_version`.

A waiting edit that looked rejected left no trace on its booking, although it is decided again when it commits. Now it leaves one, the tentative effect `Unsettle`, and an amend of such a booking is not called covered.
The crew can still end on T-31. It is told of that change, and has not been promised otherwise.

`booking.TestAnEditThatLooksRejectedLeavesItsBookingUncovered` shows it. The cost is that fewer amends are covered.
