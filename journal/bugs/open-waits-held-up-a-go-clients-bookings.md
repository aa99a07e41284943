# Open waits held up a Go client's bookings

**Found by** the review of the clients at f0f7bf1d, in the TypeScript client. The Go client had the same fault at 1,024 waits.

**Cause.** Calls that wait for a commit shared their places with all others.

**Fix.** They have places of their own. A write that itself waits for its commit still needs one of those.

**Test.** `TestOpenWaitsHoldUpNoWrite`.
