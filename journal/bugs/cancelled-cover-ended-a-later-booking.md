# A cancelled covered book ended a later, final booking

**Found by** the review of the requests at e5f7aa03. A crew booked under a cover in a dark camp, cancelled that, and booked the same request at the office. On the camp's return it had no unit, and was in no list.

**Cause.** A covered book took its request from any booking of its owner, even one that its own session had made later.

**Fix.** Such a book is superseded. It keeps the time that has passed, as the other booking would have, and its own cancel then cuts that short. We first meant to reject it as `filled`, which would have erased hours that were worked.

**Test.** `booking.TestARequestTakesNoUnitFromAFinalOrACoveredBooking`.
