# An honest covered amend was called unfounded

**Found by** the search of the core at e9a4f496. The office had since added a unit to the booking, which kept that unit's worked hours.

**Cause.** The breach was `edited` only if the slots from the amend's moment on were exactly those shown.

**Fix.** It is `edited` if the booking has all of those, whatever else it keeps.

**Test.** `booking.TestAnOvertakenWriteCountsUntilTheNext`.
