# A late change of units was paid twice

**Found by** the review of the new rules for worked time at c9c48c95. A dark camp's dispatcher moved an office's booking to another unit, and the crew released it three hours later. The booking held both units for those hours.

**Cause.** The late amend left the old unit its hours, and the release regained the new one's.

**Fix.** An edit regains no time in which the booking has a unit that it was not shown.

**Test.** `booking.TestAnothersEditTakesNoTimeFromACrewThatCantHaveHeard`.
