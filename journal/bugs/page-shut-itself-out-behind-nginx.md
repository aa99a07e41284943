# Behind nginx, the page's session tokens shut it out for good

**Found by** the review of the clients at 53f83f69. In a dark camp, covered shifts made a token of 1,900 bytes, and four queued bookings with slow reads between them left five tokens.

**Cause.** The page sent every token of overlapping requests. Past 8 KiB nginx answers 400, without the token that would replace them.

**Fix.** Above 6,000 bytes the page has the replica join them, as the libraries do.

**Test.** `demo.TestTokensOfOverlappingRequestsPassNginx`.
