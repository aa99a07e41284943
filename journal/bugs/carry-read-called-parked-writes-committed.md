# `carry read` called waiting writes committed

**Found by** the review of the operator's tools at 28fc2a94.

**How it showed.** It said "All are committed" of writes that followed a commit which the reader lacked.

**Cause.** Parked writes were left out of the count, so that the command would not wait for them.

**Fix.** They are counted, and only not waited for.

**Test.** `TestParkedWritesOfAFileAreNotCountedAsCommitted`.
