# A late amend lost the free time that it added

**Found by** the review of the new rules for worked time at c9c48c95. A dispatcher extended a booking by nine hours and named the relief crew. After the link returned it was rejected as `past`.

**Cause.** Any late edit counted from its commit.

**Fix.** It counts from the end of the time that it would have taken, if that is earlier. New labels have a moment of their own, and make no slot late.

**Test.** `booking.TestAnothersEditTakesNoTimeFromACrewThatCantHaveHeard`.
