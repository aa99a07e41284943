# A request was filled twice under two spellings of an id

**Found by** the review of the booking rules at 28fc2a94. A book with the id `e-7` and one with the request `E-7` both got a unit.

**Cause.** A number was looked up as an exact id.

**Fix.** It is also looked up in lower and in upper case. An id in mixed case gets a key for its folded form.

**Test.** `booking.TestAFillFindsItsRow`.
