# A change did not name the unit and the hours that were lost

**Found by** the review of the dispatcher's page at 28fc2a94.

**How it showed.** A dispatcher booked H-3 for a crew, and diverted it before the crew had acknowledged it. The change had `was: []`. If the booking was under way, it was also `past`, since only the worked hours were left to date it.

**Cause.** An assignment records the answer "unknown", which has no slots. But the crew has the booking in its list all the same.

**Fix.** From rules level 4, a write that takes time from another's booking gives that answer the slots which the booking had. If the owner's last answer is a known one that shows no lost time, as after an extension, a write that ends the booking adds such an answer. The command line's own guess at these cases is deleted.

We did not put the slots into the assignment's own answer. Every assignment would grow, and after a move the change would name a unit that the crew no longer had.

**Cost.** The first version made a divert of many long bookings `too_large`. A divert now stops naming slots once its result takes half of the limit. It also listed again a loss that the crew had acknowledged while it was tentative, which the simulation found.

**Test.** `booking.TestAChangeNamesWhatWasLostThoughItsOwnerHadNotAcknowledgedThat`.
