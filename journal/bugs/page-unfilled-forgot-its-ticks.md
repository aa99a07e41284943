# Unfilled ticked its rows again, and kept old messages

**Found by** a tester (a model), in Chromium on release 0.4.0.

**How it showed.** After a reload, or a refused *Choose…*, *Apply* covered a row that had been unticked, and every incident. The error of a failed *Apply* stayed above the success of the next.

**Cause.** The ticks and filters were only in memory, and under the id of the book, which each refusal changes. An error stayed until it was dismissed.

**Fix.** The tab keeps both, and the ticks go by owner, incident and number. Pressing a button again clears its own error.

**Test.** `demo.TestApplyLeavesOutWhatWasUntickedAndOnlyItsLastWordStays`.
