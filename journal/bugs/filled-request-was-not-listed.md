# A request that was refused as `filled` was never listed

**Found by** the independent check, with seed 322189824. Its number was the id of a cancelled booking, and the booking that filled it had moved to another incident.

**Cause.** The list hid every such want whose number named a cancelled booking, even if that was cancelled before the want was made.

**Fix.** The list no longer infers withdrawals. A cancel changes the row when it commits.

**Test.** `booking.TestAFillFindsItsRow`.
