# A presumption freed a taken slot for a cover

xcovers-5. A write that was answered `pending`, or had been displaced, held a slot in a dormant hold. It went up just before the link broke, and committed there.
Then the camp [presumed the hold to be in force](a-camp-shows-its-covered-booking-lost.md) for the sake of another slot. That kept the write out of its view, and the next crew was given the slot as `covered`, only to lose it with the breach `gap`.
Without the presumption the camp had shown the slot as taken. A reader of that mend found this, and no release had it.

A write that meets a presumed hold is now also tried as if the hold were dormant. The slots that it would get then are *contested*, and get no new cover.
A cover that has been given stands. The effect `Doubt` would have taken that back, so there is a new one, `Contest`, which only tentative results have.

`bayou.TestAPresumptionGivesNoCoverToASlotThatItHasTakenFromAWaitingWrite` shows it. Such a write costs twice as much to replay, and a crew that books a contested slot is answered without a cover.
