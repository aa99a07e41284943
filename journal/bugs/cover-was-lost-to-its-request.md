# A covered booking was lost to its own request

**Found by** the review of the limits at 28fc2a94, and with an urgent book by a later review of covers. The office booked another unit for the request, and the covered book was rejected as `filled`.

**Cause.** The first booking to commit had the request, and a hold protects only slots.

**Fix.** A covered book diverts a rival that its owner or a dispatcher has made without a cover. An amend that changes the incident is not covered.

**Cost.** A final booking can be diverted without a dispatcher's word. Its owner is told.

**Test.** `booking.TestARequestTakesNoUnitFromAFinalOrACoveredBooking`.
