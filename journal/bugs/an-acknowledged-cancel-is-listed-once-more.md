# An acknowledged cancel was listed once more after its owner's own retried one

sweep-4. `emberlab sim --from 55090003 --seeds 1 --owners --squatters --named --movers --holds` showed it at d9ead2dd. A dispatcher cancels a booking, and its crew reads that change. The crew cancels it too, at two replicas that answer differently, and then sends the mark.
The retry counted as a later word, and since [the mend of xreach-8](a-mark-is-ignored-where-views-disagree.md) only a mark that was read after it ends a doubt. So the booking was listed once more, truly, as `cancelled`.

Now the retry of a cancel outdates no mark if the booking is cancelled, and the crew is already taken to count on no slot. Either answer leaves the mark true, and a cancelled booking never comes back.
`booking.TestAnAcknowledgedCancelIsNotListedAgainAfterTheOwnersRetriedOne` fails without it, and so does that seed. Some results of level 2 differ, and we know of no other cost.

A first form spared every such retry. That left 4 more of 60,000 orders untold for a crew with neither counters nor a session, so we narrowed it, and it now leaves as many as before.
A retry that counters don't place among the crew's other writes about the booking, or one of a booking with a trail, still lists it once more. That is [a limit](../../spec/changes.md#limits) of any late copy.
