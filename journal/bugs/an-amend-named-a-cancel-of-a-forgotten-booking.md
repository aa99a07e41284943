# A camp left out the change of an amend that named a cancel

archive-9. An amend named the id of a cancel in the place of a booking, and that cancel was of a forgotten booking and still waiting. A voter rejects such a cancel, and lists the amend as lost. The camp applied the cancel, and listed nothing. `TestSeedsWithSeasons` met it.

The camp now flags the id of such a cancel, and lists the change as `archived`. `TestACampTellsOfAnAmendThatNamesACancelOfAForgottenBooking` shows it. It costs one tentative notice for each such cancel.
