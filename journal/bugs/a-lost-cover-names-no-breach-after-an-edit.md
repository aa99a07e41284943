# A cover that was lost to its own retry named no breach once the booking had been edited

xarchive-9. A book went to an office, and its retry was answered `covered` in a camp. The first copy committed with other slots, and the crew cancelled the booking before the covered copy committed.
That copy was then a plain `duplicate`, where it should have had the breach `retried`. The independent check showed it under promises 15 and 16, with seeds 146335 and 771303.

The rules knew what a first copy got only from the booking, and so only until that was edited. Now the primary, `audit` and the simulation give them the first copy's result, and they compare its slots with those that were shown.

`booking.TestACoverThatIsLostToItsOwnRetrySaysSoAfterAnEdit` and `e2e.TestACoverThatIsLostToItsOwnRetryNamesItsBreachAfterAnEdit` show it.
The primary reads one entry of its history for each covered copy that comes second, and `audit` keeps every first result in memory.
