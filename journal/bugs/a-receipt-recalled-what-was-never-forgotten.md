# A receipt recalled a booking that the camp had never had

xarchive-1. A camp had a base with a crowded filter, and lacked the commits up to the next archive. A result that came ahead of the log [recalled](a-camp-misspelled-the-change-of-a-forgotten-booking.md) a booking from among those commits.
The filter matched its UUID, so the camp restored it, with a commit that it had no result for. A read of that id then gave the result of another write. In the same way, a booking that the camp had kept got a later change beside its older slots, as committed.

A row is now restored only if its write is no later than the base, and if the replica doesn't have the booking at another version.

`replica.TestAReceiptRecallsOnlyWhatWasForgotten` and `TestAReceiptRecallsNoChangeOntoAnOlderBooking` show it. It costs nothing.
