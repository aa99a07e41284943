# A far office never counted again under steady writes

Found by the review of the known limits at 28fc2a94. A member was fit only within 32 entries of the primary, which made more than that in one round trip.

It is now also fit if it has what was applied one to two seconds ago.

`commit.TestFarOfficeCountsAgainUnderSteadyWrites` shows it.
