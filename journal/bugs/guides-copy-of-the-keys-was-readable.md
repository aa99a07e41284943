# The guide's copy of a voter's keys was readable by all

Found by the review from the user's documents at 28fc2a94. The `tar` of `identity` and `token` had mode 644.

**Cause.** The command relied on the user's umask.

**Fix.** Both commands set the umask, and the guide says what the first voter's copy holds.

**Test.** `TestOperationsGuide` in `internal/lab/e2e` checks the mode of both files.
