# An urgent book passed a cancel whose slot its camp didn't know

last-1. An office booked a slot, or moved a booking into it, and the camp had yet to hear of that. Somebody in the camp cancelled the booking, and the slot was then booked urgently.
The camp saw a free slot, so the book passed the cancel, and was rejected for good. The same went for an amend or a divert that would have freed the slot, the end of an outage or a hold, and a resource that was put back in service.

This was what was left of [reads-1](urgent-book-passed-its-own-cancel.md). Only the primary knows what is in the slot, and only the camp knows what is waiting.
So an urgent book or amend now has a hint, with the last waiting write of each stream that could free anything, and two-byte marks for what those act on (`booking/passed.go`).
If the primary would give it neither its first choice nor what it was shown, and a mark fits what is in its way, it waits until those writes have committed (`bayou/waits.go`). Any other clash is still final at once.
`replica.TestAnUrgentBookPassesNoCancelOfABookingThatItsCampHasElsewhere` shows it in thirteen ways, and `sim.TestAnUrgentBookWaitsForItsCancelUnlessThatIsLost` across a second cut.

The wait can't be endless. A cancel that is late and one that was lost with its disk look the same to the primary, and in the second case the urgent write must still commit. It waits while the site is out of touch or its backlog is coming, and otherwise for 30 s.
[The guarantees](../../spec/limits.md#writes-and-their-results) have the details.

The cost is a new hint at level 2, of about 11 bytes a stream and up to 256 for the marks, and a pass over the waiting writes for each urgent book or amend. The primary decides such a write twice.
One that waits holds up its replica's later urgent writes, and may wait for nothing: a crew's name stands for all its bookings, over 128 marks stand for anything, and a search that finds nothing waits for any cancel.
Other replicas' writes may pass it, which the simulation and the judge of `torture` now allow.

We did not have the camp queue every urgent book behind any waiting cancel. That is simpler, but in a real return it would leave no urgent writes at all.

Breaking this fix found [xorder-3](urgent-writes-waited-in-turn-for-one-lost-cancel.md) and [xorder-4](a-camp-blamed-its-hub-for-another-camps-urgent-write.md), and also [xorder-5](others-can-end-an-urgent-writes-wait.md). All three are mended.
