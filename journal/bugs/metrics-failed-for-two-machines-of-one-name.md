# Metrics failed while two machines had one name

**Found by** the review of the operator's tools at 28fc2a94.

**How it showed.** `/metrics` answered 500 while a replaced voter still ran, and two machines claimed to be the primary.

**Cause.** Links were labelled by name, and the primary was told by name.

**Fix.** Links of one name are summed, one bad series no longer fails a scrape, and `emberline_primary` comes from the commit group.

**Tests.** `TestMetricsOutliveTwoMachinesOfOneName`.
