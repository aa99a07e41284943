# An amend that only gave time back was too large

**Found by** the search of the core at 53f83f69. A booking had 30 daily shifts, and an amend that gave back three hours of the running ones was rejected as `too_large`.

**Cause.** Worked stretches became slots of their own, and a booking could have only as many slots as a write has needs.

**Fix.** From rules level 4 a booking may have 64 slots, so that each need can have a worked stretch beside it. They may take no more bytes than 32 with the longest names, so no limit on bodies, marks or results had to change. The link codes a count in the same way whatever its limit, which we had not expected. Below level 4 a write that names over 32 slots is malformed, since an earlier release could not read its result.

**Cost.** A booking whose worked time has reached 64 stretches can get no further one. Its crew must book anew.

**Test.** `booking.TestGivingBackTheMiddleOfManyShifts`, `booking.TestManySlotsNeedLevel4AndShortNames`, `column.TestABookingOfManySlotsCrossesALink`.
