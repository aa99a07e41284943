# Erase from the record could erase an extension that the card did not show

**Found by** the review of the clients at 53f83f69. It was a lead from reading.

**Cause.** A crew's own cancel names no version, so that it always frees the unit. Erasing went the same way.

**Fix.** A cancel that erases names the version that was shown.

**Test.** `demo.TestErasingFromAnOldCardSparesAnExtension`.
