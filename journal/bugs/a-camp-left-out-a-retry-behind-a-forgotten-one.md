# A camp left out the change of a retry that followed the retry of a forgotten amend

xarchive-21. Two amends of a booking were waiting in a camp as retries, and the camp's base had kept only the second. A voter listed a change for open time, and the camp did not.
The simulation showed it with seed 9400012 and all four options, once [archive-9](an-amend-named-a-cancel-of-a-forgotten-booking.md) no longer ended that run.

The camp can't place a forgotten write, so it took the first retry for the owner's last word, and passed over the second. Where a notice rests on what is forgotten, it now treats every retry as one that may be the last word.

`TestACampTellsOfARetryBehindThatOfAForgottenAmend` shows it. It costs an `archived` change that a voter may not have, until the retry commits.
