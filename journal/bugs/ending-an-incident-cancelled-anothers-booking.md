# `cancel --incident` cancelled another incident's booking

**Found by** a tester (a model), in 0.4.0.

**How it showed.** A booking was moved to another incident between the command's two reads of the list. The command cancelled it for good, and exited 0.

**Cause.** `selected` reads by id whatever only the first list has, since paging may have missed it. It kept that booking without a look at its labels, and took its new version for `if_version`.

**Fix.** What is read by id must pass the whole filter again. That mends `release --incident` and `list` too.

**Tests.** `TestEndingAnIncidentSparesABookingThatLeavesItMeanwhile`.
