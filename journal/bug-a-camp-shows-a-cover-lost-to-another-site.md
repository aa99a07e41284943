# A cut-off camp can show a covered booking as lost to another site's write

disk-20. **Open.** This is what is left of [disk-19](bug-a-camp-showed-its-covered-booking-lost.md). A waiting write of another site reaches the camp, on a laptop or from another camp that is cut off.
If it is the earlier and wants a covered slot, the camp's view gives it that slot, since the hold is dormant there. The primary has the hold in force, so the covered booking commits as it was first shown.

We tried counting every dormant hold as in force in every tentative view. That mended this, but a dormant hold then kept other sites out of their first answers too, at any time, which is just what it must not do.
A view would have to depend on whether its own replica is cut off, and be built again when that changes. The replicas of a camp learn that at different times, and a laptop without its server never does, so they would no longer agree. We have not built that.

`TestACampDoesNotShowItsCoveredBookingLostToAnotherSite` shows it, and that the final results are right.
