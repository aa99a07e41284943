# An urgent edit made a waiting write fail its check

**Found by** a tester, a model, on real processes.

**How it showed.** In one dark camp, dispatch filled a request, and three hours into that work its lost book was cancelled urgently. The fill was then rejected as `changed`. Likewise an urgent extension undid a cancel with `if_versions`, and an urgent cancel another author's plan with a condition.

**Cause.** An urgent edit queued behind writes that change its booking. Of those that only check it, it knew just its own author's plans.

**Fix.** The backlog's index has all that a waiting write checks, whoever its author is. So a crew can make another's urgent edit wait its turn, by naming that booking in a condition. That costs only time.

**Test.** `TestAnUrgentEditPassesNoWriteThatChecksItsBooking`.
