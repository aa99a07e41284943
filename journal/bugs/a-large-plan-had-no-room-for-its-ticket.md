# A large plan had no room for its ticket

**Found by** a reading of the code (by a model), before 0.4.0. It was a known issue, and was never seen in use.

**How it showed.** A write near 256 KiB of JSON was accepted, and got 413 when it was sent again with its ticket.

**Cause.** The ticket counted toward the write's size, and a plan's can take about 44 KiB.

**Fix.** A write may be larger by its ticket. One that is less than 64 KiB too large is now refused as a whole, so its 413 no longer names the field in which the limit fell.

**Tests.** `TestATicketDoesNotCountTowardTheSizeOfAWrite`. The table of bad input keeps its oversized note, and has a larger one whose field is named.
