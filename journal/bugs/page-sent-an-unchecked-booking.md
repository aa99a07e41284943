# A page that was closed during a check sent its booking unasked, or dropped the write

**Found by** reviews of [an earlier fix](page-closed-before-the-outbox.md). A double could get a second unit, which 0.3.0 did not do. A divert, a hold, a swap or a rebooking vanished. The review of the clients at 53f83f69 also had a release that was pressed during the check go ahead of its book.

**Cause.** The outbox held a write only during the read, and sent it after 15 s. The question lived in the form. After the read the write was taken out, and entered again at the end.

**Fix.** The form's write stays in its place in the outbox until its questions are answered. Those are derived from the entry, so any later page can ask them. A hold, a swap or a rebooking can't be built before its read, so it [leaves what was entered](page-dropped-a-hold-a-swap-or-a-rebooking.md).

**Cost.** Later writes of that browser wait until somebody answers.

**Test.** `demo.TestReopenedPageAsksAboutADouble`, `TestReopenedPageTakesUpASwapAHoldADivertAndARebooking` and `TestReleaseDuringTheCheckFollowsItsBooking`.
