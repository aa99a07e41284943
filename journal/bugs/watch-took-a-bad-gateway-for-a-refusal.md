# Watch took a bad gateway for a refusal

**Found by** the review of the clients at 28fc2a94.

**How it showed.** Behind nginx it exited when its replica restarted.

**Cause.** It had its own test of what is a refusal.

**Fix.** It uses `client.Refused`.

**Test.** `TestWatchOutlivesAProxysBadGateway`.
