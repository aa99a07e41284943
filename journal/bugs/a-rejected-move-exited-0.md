# A rejected move exited 0

**Found by** the review of the clients at 28fc2a94.

**How it showed.** A sighting that lost to another's later one passed for done, and was logged twice.

**Cause.** Every `superseded` was put down to the home's own edits.

**Fix.** A move counts as overtaken only if the home has made a later edit, and one with `--at` is never sent again.

**Test.** `TestASightingThatLosesIsRejected`.
