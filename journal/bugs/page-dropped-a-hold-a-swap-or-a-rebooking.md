# A hold, a swap or a rebooking was not saved if the page closed during its read

**Found by** reviews of [an earlier fix](page-closed-before-the-outbox.md). [A second](page-sent-an-unchecked-booking.md) only had the next page say so.

**Cause.** These writes can't be built until the replica has answered a read, and the outbox had only words for them.

**Fix.** The outbox has the action and what was entered. The next page does it again from the start once the replica answers, with the same read and the same questions. If another tab has taken it over meanwhile, the first gives way.

**Not chosen.** To build the write from what the page last read. A swap doesn't know the other booking, and a hold would overwrite another dispatcher's change.

**Left.** If the read fails while the page is open, the form says so and nothing is kept.

**Test.** `demo.TestReopenedPageTakesUpASwapAHoldADivertAndARebooking`.
