# A booking was shown as committed with the owner of a tentative book

xearly-4. A camp had a dispatcher's amend ahead of the log, of a booking that was new to it. A waiting book under that id then gave the booking its owner, crew and incident, and it stayed `committed`.
If another write had won the id, those were a rival's.

Such a booking is now `tentative` until the log comes. `state.TestABookingIsNotFinalWithTheOwnerOfATentativeBook` shows it, and the simulation now checks the owner of every final booking that has one.
