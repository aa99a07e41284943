# A swap was void once its second crew had cancelled

**Found by** the search of the core at e9a4f496. A dark camp swapped two running bookings, and one crew later cancelled at the office. The plan was rejected as `held`, but not with its steps in the other order.

**Cause.** A plan freed beforehand only what its active bookings give up. The ended booking's worked time was in the first step's way.

**Fix.** It also frees what an amend gives up of an ended booking. If that step then keeps the time after all, the plan still fails.

**Test.** `booking.TestAnOvertakenWriteCountsUntilTheNext`.
