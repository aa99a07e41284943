# A duplicate's relabel held up a receipt

**Found by** seed 1799555427 of `sim --mixed` at df787f13. It was in no release.

**How it showed.** A returning laptop could not show a plan's receipt, even in a new replay.

**Cause.** The receipt of a duplicate whose first copy is among the missing commits can't be shown, so the view executes that write. This one relabelled a lost book. [The guard for waiting amends](a-receipt-undid-a-lost-books-labels.md) took any relabelled lost book for the work of a waiting write.

**Fix.** The overlay remembers which writes have relabelled a lost book, and the guard ignores those that have committed before the receipt.

**Test.** `booking.TestADuplicateThatWasExecutedHoldsUpNoReceiptOfALostBook`.
