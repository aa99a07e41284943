# An acknowledged cancel is listed once more after its owner's own retried one

sweep-4. **Open.** `emberlab sim --from 55090003 --seeds 1 --owners --squatters --named --movers --holds` shows it at d9ead2dd. A dispatcher cancels a booking, and its crew reads that change. The crew cancels it too, at two replicas that answer differently, and then sends the mark.
The retry has put the booking in doubt, and since [the mend of xreach-8](bug-a-mark-is-ignored-where-views-disagree.md) only a mark that was read after it ends a doubt. So the booking is listed once more, truly, as `cancelled`. A second `seen` ends that.

It is a cost of that mend, which we keep, since an untold change is worse. We have not tried to spare this case: each such exception so far has hidden some change. The model still objects to it.

`booking.TestAnAcknowledgedCancelIsNotListedAgainAfterTheOwnersRetriedOne` is expected to fail.
