# A dispatcher was listed as the owner of a crew's forgotten booking

disk-10. A dispatcher's amend of a crew's booking was still waiting when its camp took a base without that booking. The camp listed the booking as `lost`, under the dispatcher's name.

A replica can't know whose a forgotten booking was, and took the author for the owner. To tell no dispatcher would have hidden the loss of a dispatcher's own booking.
But the replica that accepted the amend did know. It now adds a hint if the booking is somebody else's, and a replica that has forgotten the booking goes by that.

`TestADispatcherLosesOnlyItsOwnForgottenBooking` and `replica.TestADispatchersAmendRecordsWhetherTheBookingIsAnothers` show it. The hint is new at rules level 2, and has three bytes.
An amend that was accepted at level 1, or where the booking was unknown, has none. It is still listed under its author until it commits, since nothing at the camp can say whose the booking was.
