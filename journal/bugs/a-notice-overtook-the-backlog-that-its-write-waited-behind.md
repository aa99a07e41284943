# A notice overtook the backlog that its write waited behind

**Found by** a tester (a model) of [the notices](../revocations-by-themselves.md), before any release had them.

**How it showed.** A dark camp revoked its stolen server with `--issued`, as the guide says. At the return, 13,976 of 15,000 bookings never committed, and nor did the revocation. Release 0.4.0 commits them all.

**Cause.** The notice reached the voter at once, and shut out every laptop that the server had enrolled. The write was still behind their backlog. A voter takes a shut-out replica's writes only once the revocation is final, which it now could never become. We had missed that the order of writes was what made a tentative revocation safe to act on.

**Fix.** A voter ignores tentative notices. It takes every write, so it loses only a little time. Any other replica ignores one that shuts out its own signer, since it may be that signer's only way to the voters.

**Cost.** Another dark camp with a long backlog doesn't hear of such a revocation until it is final.

**Test.** `TestATentativeNoticeNeverShutsOutThoseWhoBringItsWrite`.
