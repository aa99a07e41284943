# A refusal blamed the camp's own hold

**Found by** the review of the booking rules at 28fc2a94. A crew that asked for two units was told to give up the free one.

**Cause.** A refusal was shown no slots, so it failed at the first one in its own hold.

**Fix.** From rules level 4 it is decided again with its site's holds open, and has that cause if it fails then too. The simulation showed that `past` must not be taken over in that way, since the model finds the hold in the way first.

**Test.** `booking.TestARefusalNamesTheUnitThatIsTaken`.
