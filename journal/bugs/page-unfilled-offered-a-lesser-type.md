# Unfilled offered a unit that did not suit

Found by the review of the page as a dispatcher uses it, at 28fc2a94. Choose… then dropped the requirement, and ended at My bookings.

**Cause.** A type is asked for by a condition, which the offer ignored.

**Fix.** The page reads back the conditions that it writes, and says so if it can't judge one. Choose… starts from the search, and returns to Unfilled.

**Test.** `TestUnfilledOffersOnlyUnitsThatSuit` in `internal/lab/demo`.
