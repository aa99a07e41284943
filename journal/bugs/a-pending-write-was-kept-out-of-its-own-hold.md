# A write that was answered `pending` was kept out of its own camp's hold

**Found by** the review of cut-off camps at 28fc2a94, as a lead. Part of a batch of 600 plans was rejected as `on_hold`, with the units free.

**Cause.** A hold let in only a write that had been shown the very slot.

**Fix.** From rules level 4 a pending write may take any slot of its site's holds. While it waits, all that it could take is in doubt, so no later cover is lost to it. For a search that is every unit within its window, which costs covers but keeps the result small.

**Test.** `booking.TestAPendingWriteUsesItsSitesHoldAndTakesNoCoveredSlot`.
