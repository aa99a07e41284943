# A book that lost its id was shown as booked

**Found by** the review of the clients at f0f7bf1d.

**How it showed.** `watch` and `list` gave the other name's booking as final.

**Cause.** A read by id gives the first write under it.

**Fix.** Both look at the booking's author, and say `conflict`.

**Test.** `TestABookThatLostItsIDIsNotShownAsBooked`.
