# Preferring the hold took a working unit from its crew

**Found by** the review of the clients after 0.3.0, which has the bug too. In a dark camp, an amend that replaced one unit also swapped the booking's other unit for one of the hold. So did an extension.

**Cause.** A replica that is out of touch first tries to fill every need from inside its hold. That passed over a first choice which the booking already had, if the need had a fallback.

**Fix.** That first try also takes a first choice whose unit the booking has in that time. Only the answer changes, so the log replays as before.

**Cost.** Such an amend is not covered, since one of its units is outside the hold.

**Test.** `booking.TestPreferringTheHoldTakesNoUnitFromABooking`.
