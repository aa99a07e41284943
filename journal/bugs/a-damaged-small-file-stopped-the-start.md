# A damaged label or roster stopped the start

**Found by** the review of the known limits at 28fc2a94.

**How it showed.** One bit in `emberline.json` or `identity/roster` kept a replica down until an operator came.

**Cause.** Each was stored once.

**Fix.** Each has a copy, which stands in only for a file that is damaged. A missing one may have been deleted on purpose.

**Tests.** `TestADamagedLabelIsMendedFromItsCopy`, `TestNoFlippedBitChangesTheRoster`.
