# After an archive, a retry that was answered `booked` lost its slot untold

sim-5, disk-9, archive-1, archive-4. The office rejected a book or an amend, the answer was lost, and a cut-off laptop answered the retry `booked`, for a time that stayed open. Once the camp had a base, it took the waiting copy for a retry of a forgotten write.
It showed no booking and listed no change until the copy committed. If the first copy had got a slot that was archived since, the crew was never told (archive-1).

Such a copy left a notice only if it edited a booking that was still there, and the primary left none for the retry of an archived book. Now any copy that was answered with a slot in open time leaves one.
The simulation's comparison with the whole log found two more (archive-4). A forgotten write that the owner had acknowledged was taken to be yet to come, and so later than any retry.
And another author's waiting copy under a forgotten id passed for the owner's book. `TestARetryIsLaterThanAForgottenWriteThatWasAcknowledged` and `TestAnothersCopyUnderAForgottenIDHidesNoChange` show those.

`TestACampTellsOfALostSlotUnderAForgottenID` and `TestTheChangeOfAForgottenBookingIsAsAtAVoter` show it. If the crew had itself cancelled the forgotten booking, the camp lists it as `lost` needlessly, until the copy commits.

A copy that was answered `rejected` or `pending` went untold too (xarchive-8), and the simulation excused it. The first copy of an amend or a cancel had taken next week's slot away, and the crew still went by it.
A camp can't know what that copy did, so it now lists the booking as `lost`, for all time, until the retry commits. So it does for a pending book in open time. A dispatcher's cancel now has the hint of whose booking it is, as an amend has.
`TestACampTellsOfTheRefusedRetryOfAForgottenEdit` and `TestACampTellsOfAnAmendOfAForgottenBookingThatWasPendingTwice` show it. The cost is a needless tentative change where the first copy had changed nothing, or was not the owner's last word.
