# One crew's condition took the offers away from dispatch

**Found by** a tester (a model) at 6c765525.

**How it showed.** After three refused books with a slow condition, `fill --all` gave up after 45 s, and an ordinary request stayed unfilled.

**Cause.** `fill` tested each request's condition on every unit, with no budget and no memory of its answers.

**Fix.** Each request has a write's budget, and each owner four times that plus 1,000 units for each request. A budget for each request alone would let a crew win by making many. Answers are remembered, as in the rules.

**Tests.** `TestOneOwnersCostlyConditionsGetABoundedShareOfTheWork`.
