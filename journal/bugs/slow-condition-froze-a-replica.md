# One search with a slow condition froze a replica

**Found by** a tester (a model) at 6c765525.

**How it showed.** With 4,000 tenders, one `GET /v1/availability` held the lock for 18 to 49 s, and the primary lost its post. `emberline unfilled` made that request with the condition of any crew's refused book.

**Cause.** Each test of a condition was charged 30 units, though it may cost 50,000. So the "brief" first try ran a thousand of them.

**Fix.** A read is charged what the condition really cost (`condition.Screen`), under [the budget of reads](../one-budget-for-reads.md). A search that needs more than four writes' budgets gets 400, and `unfilled` says so in that request's row.

**Tests.** `TestASearchWhoseConditionIsTooCostlyIsRefused`, `TestNoRouteDoesMuchInOneTurnAtTheLock`.
