# Each handover at a dark camp took 0.7 GB

**Found by** a tester (a model) at 6c765525.

**How it showed.** With 200,000 waiting writes, four empty answers took a camp's server from 185 MB to 2.9 GB, and 12 s each. Without a filter, `limit=10` gave 200,000 items.

**Cause.** Every waiting write was spelt out in full under the lock, and kept, before any filter was applied. The waiting writes had no pages, and these requests took no place among the long reads.

**Fix.** The waiting writes are passed on undecoded, a turn's worth at a time. A request is decoded only for an item that the filter may select. The items still come on one page, so an answer without a filter is as large as the backlog: [pages among them failed](the-handover-failed-while-a-backlog-committed.md).

**Tests.** `TestAHandoverOfABacklogIsWholeThoughItChanges`.
