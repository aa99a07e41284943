# A book that lost its slot forgot the handovers and labels that followed it

**Found by** the search of the core at 28fc2a94. A booking came back under its first incident. One that had been handed over could be neither revived nor withdrawn by its new owner.

**Cause.** An amend without needs can't revive a lost book, so it was rejected and left nothing.

**Fix.** It is still rejected, but the lost book's row takes its owner and labels.

**Test.** `booking.TestALostBookTakesTheLabelsThatFollowedIt`.
