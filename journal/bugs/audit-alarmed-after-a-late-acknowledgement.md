# An audit called a true log false after a late acknowledgement

**Found by** the second review of the operator's tools at 28fc2a94. A crew amended a lost booking, acknowledged the loss, lost the amend and amended again.

**Cause.** The log's entry did not say that the mark was outdated, so the audit took the booking to be given up.

**Fix.** The entry has `outdated`.

**Test.** `api.TestAnEntrySaysWhichMarksWereOutdated`.
