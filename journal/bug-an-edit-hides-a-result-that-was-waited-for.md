# Another's edit hides a result that the owner has waited for

model-1. **Open.** [Enumerated stories](simulation.md#the-model-against-its-older-self) showed it, once the model demanded what [the guide](../docs/changes.md) says: after a booking's own result has changed, another's edit is always listed. No seed has shown it.

- A crew acknowledges that it has B. Its amend is shown a rejection, but commits with C. A dispatcher moves the booking back to B, and nothing is listed. A crew that waited for the commit believes that it has C.
- A dispatcher moves a booking from A to B. The crew's amend is shown C, but is rejected. The dispatcher moves the booking to C, and nothing is listed. A crew that waited believes that it has A.

`Notice.UnsureOnceEdited` knows a changed result by a notice that is not acknowledged and has another cause than `edited`. In the first story the amend leaves the notice acknowledged, and in the second it leaves that cause.

`booking.TestAnothersEditIsListedAfterAResultThatTheOwnerMayHaveWaitedFor` is expected to fail. The model objects to both stories, so a rare seed could fail on this.
