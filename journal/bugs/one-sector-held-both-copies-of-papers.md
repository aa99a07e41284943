# One bad sector cost all the writes of an author who had few

**Found by** the review of the salvage.

**How it showed.** Damage to the log's first 4 KiB lost 60 of 60 bookings.

**Cause.** Both copies of the papers were in one batch, and the next came with the 64th write.

**Fix.** They are written again whenever their uses have doubled.

**Test.** `TestPapersAreWrittenAgainBeforeManyWritesRestOnOneSector`.
