# One laptop's wrong clock erased worked hours

**Found by** the review of the booking rules at 28fc2a94. With a laptop eight hours slow, the release of a booking that had run five hours committed as `cancelled`, without a slot. `status` showed nothing.

**Cause.** `accepted_at` was the accepting replica's wall clock, and a release takes its moment from that.

**Fix.** [The time of a write](../time-of-a-write.md) comes from the clocks in reach, and a clock that is five minutes off raises an alarm.

**Tests.** `replica.TestALaptopsWrongClockDatesNoWrite`, `TestTheLastAgreedTimeIsOnlyALowerBound` and `TestOneNeighbourCannotDateAnothersWrites`.
