# A rejected plan left the old need of a book that another plan had lost

**Found by** a tester's checker, in a recorded run. The tester is a model.

**How it showed.** One plan booked day 1, and the next moved that booking to day 2. Both lost in the return. The request was listed for day 1.

**Cause.** An amend of a refused or diverted booking counted as a word only with the cause `unknown_booking` or `cancelled`. A step has its plan's cause.

**Fix.** A step that fails with its plan counts whatever that cause is.

**Test.** `TestAnAmendInARejectedPlanReplacesTheNeedOfAnotherSuchPlan`.
