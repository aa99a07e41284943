# A late divert erased hours that it never took

**Found by** the review of the booking rules at 28fc2a94. A dark camp diverted one of a booking's two units for two hours, and returned after the shift. The booking lost twenty more hours, which went to nobody.

**Cause.** The whole booking was cut at the start of the overlap.

**Fix.** It loses the granted slots, and the time after the commit. Any other edit by a dispatcher whom the crew can't have heard counts from its commit too.

**Test.** `booking.TestAnothersEditTakesNoTimeFromACrewThatCantHaveHeard`.
