# One write crashed every voter that became the primary

security-1. A crew's late `seen` of some dozens of archived bookings gave a result of over `ResultMax`, since the rules fill those bookings' slots into its marks.
The primary could not apply that and panicked, and so did each successor, at every start.

The class is mended in two places. `booking/guard.go` decodes every result that the rules give. One that is too large becomes a rejection with the cause `too_large`.
One that is malformed, or a runtime error inside the rules, becomes a rejection with the cause `faulty`. The owner is told of either as of any rejection.
If a well-formed result doesn't fit the state, the draft and the tentative replay both put `state.WithoutEffects` in its place.
Such a write never reached a log, so a tail that holds one now simply commits it as rejected. The simulation and `FuzzDecide` fail on `faulty`, so that the guard hides no bug from them.

Tests: `TestASeenWhoseResultIsTooLargeIsRejected`, `TestAWriteThatTripsTheRulesIsRejectedAndTold` and `bayou.TestAResultThatCannotBeAppliedBecomesARejection`.

It costs one more decoding of each result, and two new causes. A panic in the middle of applying a result that has passed the state's checks still ends the process, since the state is then half changed.
A result that didn't fit is replaced without a notice to its owner, and `audit` raises an alarm at it. No write is known to give one.
