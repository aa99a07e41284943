# A cut-off camp can show a covered booking as lost

disk-19. **Open.** A camp that is cut off can't hear that its hold has come into force, so its view has the hold dormant. A write that comes late may displace an uncovered booking there, whose fallback then enters the hold.
Or it is another site's, brought by a laptop, and wants a slot in the hold. The covered booking which had that slot is shown as lost while the outage lasts. It commits as it was first shown, by when its crew may have booked another unit.

We tried two mends.

- In a tentative view, a site's own hold counted as in force for that site's writes. That mended the first case. But a camp that was in touch then kept displaced and `pending` writes out of a hold that really was dormant,
  and the simulation failed at once: tentative results no longer followed the primary's rules, as they are promised to. We undid it.
- Every dormant hold counted as in force in every tentative view. That also kept other sites out of their first answers, at any time, which is just what a dormant hold must not do.

A view would have to depend on whether its own replica is cut off, and be built again when that changes. The replicas of a camp learn that at different times, and a laptop without its server never does, so they would no longer agree. We have not built that.

`TestACampDoesNotShowItsCoveredBookingLostToItsOwnFallback` and `TestACampDoesNotShowItsCoveredBookingLostToAnotherSite` show it, and that the final results are right.
