# During a return, a booking was listed once for each of its slots

rules-6, reads-7. Lists took a booking to have one slot unless its record was marked as having several, or was tentative. One whose result had come ahead of the log was neither.
So it was listed for each slot, and its outages were judged by one slot, and could not be acknowledged.

An overlay now marks such a record as the tables do. `state.TestAnEarlyBookingOfSeveralSlotsIsListedOnce` shows it, and the simulation compares the list with the calendars. It cost nothing.
