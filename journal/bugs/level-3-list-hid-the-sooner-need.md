# At level 3 the list hid the sooner of two needs

**Found by** the search of the operator's tools at e9a4f496. A crew was refused tomorrow and day 5 under one number. Release 0.3.0 listed tomorrow, and the new program with the same log only day 5.

**Cause.** A request's row had one need, so of two books it kept the one that ends later.

**Fix.** Results below level 4 leave the other books' needs in the row too, and the list shows the first that is still to come. We weighed joining them into one need, but a fill would then have booked both for a crew that had only changed its hours.

**Cost.** Of two needs that start together, the list shows the one with the lower id, where 0.3.0 shows the earlier commit. At level 4 a second refused book states its row whole.

**Test.** `booking.TestAtLevel3EachRefusedBookIsListedInItsTurn`.
