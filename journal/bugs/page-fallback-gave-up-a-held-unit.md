# A fallback gave up a working unit unasked

**Found by** the review of the clients at e9a4f496. In a dark camp, to replace one unit of a booking also swapped its other for one of the hold. An extension into an outage or another site's hold gave the unit up at once, and so did one that the replica could not check.

**Cause.** The page asked only if it saw another booking in the way, and otherwise sent the fallbacks.

**Fix.** The check also looks at outages and holds. If it finds nothing, or gets no answer, a final unit is asked for without fallbacks, so the worst result is a refusal. A tentative booking may yet need them, and keeps them after a clear check, with `hold_first` off. A unit that is out of service now is not working, and keeps them too.

**Cost.** Such a change gets no cover from a unit of the hold.

**What failed.** The first fix took a booking for final only if no edit of it was waiting, so after a note in a dark camp the unit was given up as before. The check now reads the committed view. It also remembered the needs as they were sent, so the next *Change* had lost its fallbacks. A review found both within minutes.

**Test.** `demo.TestAWaitingNoteLetsNoFallbackTakeAFinalUnit`, `TestTheNextChangeHasTheFallbackThatWasWithheld`, `TestPageAsksBeforeAnOutageOrAHoldTakesAWorkingUnit`, `TestAnExtensionThatCouldNotBeCheckedKeepsTheWorkingUnit` and `TestReplaceGivesTheUntouchedUnitNoFallback`.
