# An archive that spared a hold still broke its cover

xcovers-2. An archive with `spare_holds` may close all the time before a hold. That rejected a covered book whose first choice lay there, and a covered amend that moved a booking from there into the hold.

A cover looked only at the slots that were granted. Now such a write is not called covered. `booking.TestACoverRestsOnNoTimeBeforeItsHold` shows it. The cost is that those few answers are plain tentative ones.
