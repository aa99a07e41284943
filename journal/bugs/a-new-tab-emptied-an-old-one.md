# A new tab emptied one that still ran the page of 0.1.0

xclients-10. The older page shows only the bookings in the ledger, which [today's page shares](page-forgot-what-release-one-kept.md). At rules level 2, today's page deleted the entries that it no longer needed.
A tab that had been open since before the upgrade then showed no bookings, and told of no change to them.

Such an entry is now only marked as retired, and is deleted when its booking is over. `TestAnOpenTabOfReleaseOneKeepsItsBookings` shows it, with that release's page.
