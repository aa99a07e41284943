# A divert of two bookings gave both requests one place

**Found by** a tester's checker, in four of twelve recorded runs. The tester is a model.

**How it showed.** A crew at one fire was offered, and booked, the spare unit of another fire, 330 km away.

**Cause.** A shortage has its places in an attribute of the result, to spare the links. A result has one such attribute, and every shortage in it got the last one's.

**Fix.** A shortage that would share the attribute with an earlier one goes as a whole row. Rows that are stored already stay wrong until their request's next word.

**Test.** `TestEachBookingThatOneBookDivertsKeepsItsOwnPlace`, for each pair of registered and unknown incidents.
