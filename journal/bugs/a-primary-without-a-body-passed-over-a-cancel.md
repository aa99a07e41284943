# A primary that lacked a request passed over a final cancel, or dropped worked hours

**Found by** testers, models, on real processes: twice with `--keep-log`, and once after a restore.

**How it showed.** A crew's cancel had come ahead of the book and the amend that handed it the booking. The booking stayed active, and held its unit. In another story a dropped `seen` made an overtaken amend lose three worked hours.

**Cause.** The rules read earlier edits from the log. They skipped one without its body, or else gave up the whole span for any write of the same author.

**Fix.** They now [go by the result](../edits-without-bodies.md), which every replica keeps. That is exact for an edit that committed in the minute in which it was made. What is left is among the known issues (past-2).

**Test.** `TestAPrimaryThatLacksBodiesGoesByTheResults` plays five stories with and without bodies. `TestTheModelAgreesOnEditsWhoseRequestsThePrimaryLacks` holds the rules to the model.
