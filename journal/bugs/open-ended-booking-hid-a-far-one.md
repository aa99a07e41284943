# An open-ended booking hid a far one from lists

**Found by** a tester (a model) at 6c765525.

**How it showed.** A unit had once been booked until 9999. A list from the year 2228 then lacked that unit's booking, until a restart.

**Cause.** `slotLengths.mayReach` added a start and the unit's longest slot in 32 bits.

**Fix.** It adds in 64 bits.

**Tests.** `TestAnOpenEndedBookingHidesNoFarOne`.
