# A suggested divert was refused

**Found by** a tester, a model, on real processes.

**How it showed.** One was rejected as `over_limit`, in about one random fleet in four. Another command exited with 2, since one of its request's needs was over.

**Cause.** A suggestion's hours were not added to its unit's workload. The suggestion named units for the needs to come, and `fill` counted all.

**Fix.** The hours count, within a request and for later ones. The losers' hours count on for those, since the earlier suggestion may not be taken. `fill` takes a unit for each need to come.

**Test.** `TestSuggestedDivertsCountEachOthersHours`, `TestASuggestedDivertCanBeTypedOnceANeedIsOver`.
