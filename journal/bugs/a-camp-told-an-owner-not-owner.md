# A camp told an owner that its booking was somebody else's

wave-2. A camp had the result of an amend ahead of its log, and lacked the book. It showed the booking with its owner, but answered that owner's cancel with a tentative `not_owner`. The cancel then committed as `applied`. We found it by reading.

The rules knew an owner only for an id that a write had taken. An edit now also goes by the owner that the early result gives.
An amend of such a booking is still answered `not_arrived`, which is true, and is listed as a change if it takes effect.

`booking.TestOnlyItsOwnerCancelsABookingThatIsKnownFromAnEarlyAmend` shows it. It costs nothing, and changes no committed result.
