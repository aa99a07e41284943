# One `seen` has no room to recall all its forgotten bookings

xarchive-6. **Open.** A `seen` commits after an archive, and makes changes of about a hundred or more bookings that the base has left out. Its result holds 16 KiB, and can't [recall](bug-a-camp-misspelled-the-change-of-a-forgotten-booking.md) them all.
A camp lists every one of those changes, but the rest with an empty `now`, and under every crew and incident, until the owner acknowledges them. So it does for a booking at the start of a chain of a hundred or more diversions.

Release 0.1.0 refuses a larger result. To reject the `seen` would be worse: its owner would go on counting on the slots that it had acknowledged, and would not be told.

`TestASeenOfManyForgottenBookingsFitsInAResult` shows it. To avoid it, archive only when no camp is cut off, or read the list at a voter.
