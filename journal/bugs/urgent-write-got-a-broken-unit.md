# An urgent write got a unit that its camp had taken out of service

**Found by** reading the rules at 53f83f69. The write was shown a fallback because its first choice was broken. At the primary that fallback was taken, and it got the first choice ahead of the outage.

**Cause.** The camp queues an urgent write only if it foresees that. The primary declined one only if the backlog might free a better slot.

**Fix.** The primary also declines a write that has lost a slot and would get a unit on which a passed write acts. A long backlog's summary now marks the units that it takes out of service. To queue every write whose first choice is broken would have slowed just those that are most urgent.

**Test.** `booking.TestAnUrgentBookThatLosesItsSlotGetsNoUnitThatItsCampHasTakenOut`.
