# The hours of a book that fell back, or was lost and cancelled, were not regained

**Found by** the review of the core at 53f83f69.

**Cause.** An edit recorded unsettled time only if its booking had been amended, and a cancel of a lost book only gave that up.

**Fix.** Time that rests on a waiting book is unsettled too. A cancel of a lost book makes a cancelled booking of what is free of it.

**Cost.** Each such edit of a running booking is about 15 bytes longer for each slot.

**Test.** `booking.TestAnEditTakesOnlyHoursThatItCouldHaveMeant`.
