# Watch missed a second outage or label

**Found by** the review of the clients at f0f7bf1d.

**How it showed.** It printed nothing when a second unit went out or the incident changed, and `--seen` could acknowledge that unprinted.

**Cause.** Changes were compared by slots and one flag. A line on an unchanged result also stood for a later change.

**Fix.** It compares and prints the units that are out and the incident. Only a line that told of a change stands for one.

**Test.** `TestWatchTellsOfEachFurtherOutageAndLabel`.
