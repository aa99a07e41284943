# Another's edit hid a result that the owner had waited for

model-1. [Enumerated stories](../simulation.md#the-model-against-its-older-self) showed it, once the model demanded what [the guide](../../spec/changes.md) says: after a booking's own result has changed, another's edit is always listed. No seed has shown it.

- A crew acknowledges that it has B. Its amend is shown a rejection, but commits with C. A dispatcher moves the booking back to B, and nothing was listed. A crew that waited for the commit believed that it had C.
- A dispatcher moves a booking from A to B. The crew's amend is shown C, but is rejected. The dispatcher moves the booking to C, and nothing was listed. A crew that waited believed that it had A.

**Cause.** `Notice.UnsureOnceEdited` knows a changed result by a notice that is not acknowledged and has another cause than `edited`. In the first story the amend left the notice acknowledged, and in the second it left that cause.

**Fix.** A rejected amend whose answer the owner now goes by gives the change its own cause. Any other write of the owner's that leaves a change acknowledged or `edited`, while the booking holds slots, makes the notice unsure at once.

**Test.** `booking.TestAnothersEditIsListedAfterAResultThatTheOwnerMayHaveWaitedFor`. The 15 objections of this kind in the enumerated stories of four writes are gone.

**Cost.** Some results of level 2 differ, though no format does. The second story's change is `moved` after the crew's amend, where it was `amended`. A booking stays listed if an earlier amend then commits late and restores the slots. The model objects to that in 12 of 761,112 enumerated stories, so a rare seed could raise a false alarm. The wide random stories list up to 3% more bookings needlessly.

**Other attempts.** Taking `Acknowledged` off the notice missed an amend that commits after a later one, and that flag also keeps old marks from ending a change. Doubt alone, without the new cause, listed more bookings needlessly.
