# A lost booking was missing from the changes of its crew and its incident

rules-11, archive-2. A book was answered `rejected`, gained a unit in its camp's view, and was rejected in the end. Meanwhile the crew had acknowledged the gain, or had amended the booking and been answered `booked` (archive-2).
Its own list had the loss, but a dispatcher who filtered by incident didn't see it.

A book that is rejected as it was shown leaves nothing in the state, and neither a mark nor an amend said whose booking it was about. A mark with slots now has the crew and the incident.
An amend has them as a hint, if the replica that accepts it shows the booking as gained and tentative. To keep them for every rejected book would have cost memory for all, and helped very few.

`TestALostBookingIsListedUnderItsCrewAndIncident` shows it. A mark is longer by those two texts, so a `seen` holds fewer. Its format has changed, at rules level 2.
