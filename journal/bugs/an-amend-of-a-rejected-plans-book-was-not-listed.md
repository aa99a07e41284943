# An amend of a book that was rejected with its plan was not listed as unfilled

**Found by** a tester, a model, on real processes.

**How it showed.** A dark crew's plan booked tomorrow and released today's unit early. It then amended tomorrow's booking, and was told `booked`. The plan lost a clash, and the crew had no unit and no request.

**Cause.** A rejected plan with a release leaves no need, and an amend only replaced a need that was open.

**Fix.** An amend that was shown slots, of a step that has not taken effect, leaves its own need unless somebody has cancelled that. We first did so for any refused book. Two random tests then found needs under books that were rejected as `archived`, which a camp has forgotten.

**Test.** `TestAnAmendOfABookThatWasRefusedWithItsPlanIsListed`.
