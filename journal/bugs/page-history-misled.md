# A booking's history misled, or could not be reached

Found by the review of the page as a dispatcher uses it, at 28fc2a94. Hours lost to a divert read as gained, a swap as a plain change, and a waiting change was left out in silence. A booking without a bar had no way to its history.

**Cause.** Each entry was worded as the booking's own request.

**Fix.** A divert is worded as a loss, a plan of two steps shows both, and a waiting change is mentioned. Not seen and Unfilled have a History button.

**Test.** `TestHistoryNamesASwapAndAWaitingChange` and `TestOutageThatIsOverMarksNothingAndBlocksNoDivert` in `internal/lab/demo`.
