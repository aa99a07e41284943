# The handover hid erased hours, withdrawals and former crews

**Found by** two testers, both models.

**How it showed.** A release at a booking's start took five paid hours away, and was listed as "cancelled". A `cancel --rewrite` of a booking that had not begun was "erased". A withdrawn request had no row, and a change of crew didn't name the former one.

**Cause.** An item copied the request's `rewrite`. It was made only for a changed row, and had only the new labels.

**Fix.** An item has `rewrite` if the time between the write's moment and its making overlaps the booking's slots. Withdrawals are read from the result, so a camp has them too. Another developer, a model, noticed that a page of the log which a fault had cut short passed for its end, so the reading now goes on until one is empty.

**Test.** `TestAHandoverHasOverridesAndErasures`, whose bookings now have time that is over, and `TestAHandoverNamesWithdrawalsAndFormerLabels`.
