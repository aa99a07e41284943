# An emptied voter refilled from a short log, beside a whole one

**Found by** the second review of the operator's tools at 28fc2a94.

**How it showed.** With `--keep-log` at one voter, repairing the others one at a time could lose every old request, in silence.

**Cause.** The source of commits was chosen without regard to the bodies that it had dropped.

**Fix.** Voters tell each other how far that is. An old or empty one passes over such a source while another has the bodies, and gives the others 4 s to answer. If none that has them is in reach, it still catches up without, since commits may wait for it. Nothing fetches the bodies afterwards.

**Test.** `TestEmptyVoterRefillsFromOneThatHasTheBodies`.
