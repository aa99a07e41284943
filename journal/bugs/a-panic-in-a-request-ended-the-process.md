# A panic in any request ended the process

**Found by** the review of the known limits at 28fc2a94.

**How it showed.** Only by reading: no input is known that panics. A client that tried again would have ended each start too.

**Cause.** Panics outside a step were treated like those that may leave the replica half changed.

**Fix.** Those end only their request, file or link. After a panic in a step the next start refuses that very request, or that peer, for a minute, and twice as long after each further crash. Shunning for good would let one fluke cut a camp off. Panics in jobs and in the transport's own goroutines still end the process, with nobody to blame.

**Tests.** `TestAPanicInARouteEndsOnlyItsRequest`, `TestAPanicOutsideAStepEndsOnlyWhatItServes`, `TestARequestThatHasEndedTheReplicaIsRefusedAfterTheRestart`, `TestTheNextStartShunsAPeerWhoseStepHasPanicked`.
