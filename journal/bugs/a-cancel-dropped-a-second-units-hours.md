# A cancel dropped the hours of a second unit whose amend was lost

**Found by** the reviews of the rules for worked time after 0.3.0, as WORKED-3.

**Cause.** An edit regains no time in which the booking has a unit that the edit was not shown. A cancel's answer has no slots, so the booking's own first unit counted as such a one.

**Fix.** A cancel also records the other units that the booking had in its unsettled time.

**Cost.** If a dispatcher has meanwhile taken such a unit's hours away by a correction, and given no other, the cancel regains them too.

**Test.** `booking.TestAnEditTakesOnlyHoursThatItCouldHaveMeant`.
