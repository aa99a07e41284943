# A book that was sent again with its ticket lost its worked hours

**Found by** the search of the core at e9a4f496. A dark crew booked, worked, cancelled at the office, and sent the book there again.

**Cause.** A book's ticket said when it was made only if it diverted, but a book whose cancel has come ahead goes by that moment too.

**Fix.** Every book's ticket has it, at rules level 4.

**Test.** `booking.TestAResentBookCountsFromItsFirstCopy`.
