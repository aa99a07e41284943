# An earlier release erased a later shift

**Found by** the search of the core at e9a4f496. A crew released in one dark camp, took the unit again in another, and released at the office. If the first release came last, seven worked hours were gone.

**Cause.** The amend in the middle found nothing to change, and so left no record of its order. Only a release of an ended booking asked the history.

**Fix.** A release that a later release has passed asks the history too, through the same function.

**Test.** `booking.TestAnOvertakenWriteCountsUntilTheNext`.
