# A camp gave a change another cause than a voter

wave-6. A camp with a base gave a tentative change the cause `better_choice`, where a voter gave `held`.

**How it showed.** `emberlab sim --from 44072005 --seeds 1 --owners --restless --squatters --thief --holds --seasons` at 7c9662d3. The owner counted on a slot in archived time, and a waiting amend moved the booking.

**Cause.** The cause came from whoever holds that slot, which the camp had forgotten.

**Fix.** At every replica, the cause for a slot that starts in archived time is `archived`.

**Test.** `booking.TestTheCauseOfAChangeDoesNotTurnOnAForgottenSlot`.

**Cost.** That changes some results of rules level 2, which is unreleased. A voter no longer says who has such a slot.

A second reader found no fault by reading: the cause turns only on the season, which is committed state and the same at every replica.
