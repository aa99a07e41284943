# Days in a row gave one unit a day for two equal rows

**Found by** the review of the clients at e9a4f496.

**Cause.** Both rows had the same request, so the second was refused as `filled`. That had been mended only on the command line.

**Fix.** The page numbers the later ones as the command line does.

**Test.** `demo.TestAUnitThatIsPlannedTwiceWithAFallbackGetsTwoADay`.
