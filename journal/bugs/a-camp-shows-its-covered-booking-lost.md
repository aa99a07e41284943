# A cut-off camp showed a covered booking as lost

disk-19. A camp that is cut off can't hear that its hold has come into force, so its view has the hold dormant. A write that came late displaced an uncovered booking there, whose fallback then entered the hold.
Or it was another site's, brought by a laptop, and wanted a slot in the hold or took the unit out of service. The covered booking was shown as lost while the outage lasted. It committed as it was first shown, by when its crew may have booked another unit.

Two mends failed.

- In a tentative view, a site's own hold counted as in force for that site's writes. That mended the first case. But a camp that was in touch then kept displaced and `pending` writes out of a hold that really was dormant,
  and the simulation failed at once: tentative results no longer followed the primary's rules, as they are promised to.
- Every dormant hold counted as in force in every tentative view. That also kept other sites out of their first answers, at any time, which is just what a dormant hold must not do.

The third goes by the covered write itself, which says that its site was cut off. When a replay finds an uncovered waiting write or an outage in that write's slots, it starts again, and *presumes* the hold to be in force (`bayou/presume.go`).
That depends on the waiting writes alone, so the replicas of a camp still agree. A write that comes late, and before the covered one, has the view built anew, since it may have ended the need. No final result changes, and no other view does.

`bayou.TestACampDoesNotShowItsCoveredBookingLostToItsOwnFallback` and the four tests after it show it. The simulation's plain replay presumes the holds that the view does.
It checks that each is the cover of a waiting write, and that no dormant hold lets a covered slot go to an uncovered one.

The cost is that such a view replays its tail once more for each site that it presumes, and not in haste, and that readers wait while it starts again. The presumption is wrong if the primary has not put the hold in force, as when there is no primary.
Uncovered bookings inside the hold are then shown as kept out, and may commit after all. Their crews are told, as of any tentative result that changes.
An event stream may repeat a tentative result when such a view is built anew.

At first the mend [covered slots that a waiting write had taken](a-presumption-freed-a-taken-slot-for-a-cover.md), and [replayed the tail once for each hold](each-presumed-hold-replayed-the-tail-again.md).
