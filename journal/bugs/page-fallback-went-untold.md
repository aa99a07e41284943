# A fallback went untold, and a lost end read as a lost shift

Found by the review of the page as a crew uses it, at 28fc2a94. An unsent booking got a substitute, and its unsent change then failed. The header's links were also too low for a finger. The reason why an urgent change must wait showed a raw id.

**Cause.** News of a write was dropped once another had been made in its place. A change was headed by the whole of the old slot.

**Fix.** The news is told if the later write fails, and the heading has the hours that were lost.

**Test.** `TestCrewIsToldExactlyWhatItGotAndLost` and `TestQueuedChangeIsExplainedWithoutAnID` in `internal/lab/demo`.
