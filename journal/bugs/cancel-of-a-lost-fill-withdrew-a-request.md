# The cancel of a lost fill withdrew a crew's request

**Found by** reading the rules at 53f83f69. A dispatcher in a dark camp filled a request and cancelled that booking, which then lost a clash.

**Cause.** The request was then listed under the lost fill, and a cancel of the listed book is how a request is withdrawn.

**Fix.** A fill that was answered `booked` leaves the request listed under its earlier book, and a dispatcher's cancel of a lost booking withdraws only what is listed under it. We had thought that the cancel needed a hint of what its replica had shown.

**Test.** `booking.TestACancelOfALostFillLeavesTheCrewsNeed`.
