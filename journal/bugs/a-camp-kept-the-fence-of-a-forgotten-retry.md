# A camp kept the fence of a forgotten retry, and superseded a later write

sweep-2. At afa039e9, and at ebdf4a1f before it, `emberlab sim --from 52023069 --seeds 1 --owners --thief --holds --seasons` failed P9. A cut-off camp gave a waiting book another tender than a voter would with the same writes.
The retry of a `put_resource` had committed before an archive, with a fence against the camp's stream. Its first copy still waited at the camp, and so did a later `move` of that tender by the same author.
A voter applied the move. The camp called it `superseded`, so a fallback found the tender at its old place. Only tentative results were wrong.

**Cause.** A duplicate that is behind the fence of its own id [narrows that fence](a-retry-fenced-another-device.md). A base keeps the fence and forgets the id, and the rules' path for a forgotten id left the fence as it was.

**Fix.** That path now calls `narrowFence` too. It takes the copy for a duplicate, as every tentative view does with a taken id.
`booking.TestTheFirstCopyOfAForgottenWriteLiftsItsRetrysFence` fails without that, and the seed passes with it.

**Cost.** None was measured. A voter never takes that path, so no committed result or format has changed.
