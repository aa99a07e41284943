# One booking that was handed on often took gigabytes

**Found by** a tester (a model) at 6c765525.

**How it showed.** In a dark camp, 4,000 amends that handed one booking round 2,000 owners took each replica from 70 MB to 1.1 GB, and again after a restart. 35,000 took 18 GB.

**Cause.** All notices of a booking were one text. Each edit copied it, and the overlay kept every copy for its undo.

**Fix.** From 16 notices on they are kept in a tree by name, which shares all but one path between versions (`state/notices_crowd.go`). An edit then costs the logarithm of the owners, about 1 KB for each notice at 2,000. Checkpoints and bases still have the one text, in the same order. To forget former owners would have been simpler, but the rules read their notices, so results would have changed.

What a dispatcher has told each owner, and the outages that each has acknowledged, are still one text for a booking. Only a `told` or a `seen` copies those.

**Tests.** `TestAnEditCostsAboutTheSameHoweverManyOwnersABookingHasHad`, `TestACrowdOfNoticesIsLikeAListOfThem`.
