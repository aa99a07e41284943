# One `seen` had no room to recall all its forgotten bookings

xarchive-6. A `seen` commits after an archive, and makes changes of about a hundred or more bookings that the base has left out. Its result holds 16 KiB, and can't [recall](a-camp-misspelled-the-change-of-a-forgotten-booking.md) them all.
A camp listed the rest with the voter's kind but an empty `now`, which was false. So it did for a booking at the start of a chain of a hundred or more diversions.

Release 0.1.0 refuses a larger result. To reject the `seen` would be worse: its owner would go on counting on the slots that it had acknowledged, and would not be told.
The primary now flags each notice whose booking it has no room for, which takes no byte. A replica with a base lists that change as `archived`, [as it does a tentative one](a-tentative-change-lacks-its-forgotten-booking.md), and a voter has the rest.

`TestASeenOfManyForgottenBookingsFitsInAResult` shows it.
