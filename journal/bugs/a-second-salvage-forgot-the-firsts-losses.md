# A second salvage forgot what the first had lost

**Found by** the review of the core at 53f83f69. The alarm went from 44 missing writes to none.

**Cause.** Each salvage counted the gaps in the store. The writes behind the first gaps had been sent again in a new stream, so those no longer showed.

**Fix.** A salvage takes over the gaps of one whose alarm still stands.

**Test.** `store.TestASecondSalvageStillCountsWhatTheFirstHasLost`.
