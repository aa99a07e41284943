# A result that came ahead of the log changed without an alarm

**Found by** the review of two offices at 28fc2a94.

**How it showed.** After a forced election, a booking that a camp had shown as commit 60003 was rejected as commit 8930, and no replica said so.

**Cause.** A receipt was compared only with the commit of its own number, which might be weeks away.

**Fix.** A commit of the receipt's write under another number contradicts it too, and any contradiction begins a dispute.

**Test.** `TestWriteThatCommitsUnderAnotherNumberThanItsReceiptsBeginsADispute`.
