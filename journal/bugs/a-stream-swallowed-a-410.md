# A stream swallowed a 410, and missed its own results

**Found by** a tester (a model), in the fixes for 0.4.1.

**How it showed.** A client with two URLs made a tentative write at a camp, which then forgot a season. Its stream gave neither the result nor the 410 that 0.4.0's library gave.

**Cause.** [The fix](an-archive-ended-open-streams.md) that takes a stream to the next replica. The token of a 410 no longer names the session's writes, since the caller is to read their results. The library took that token and hid the 410, so the next replica opened at its present.

**Fix.** The session takes the token only of a 410 that the caller gets. That alone would have left a client in a dark camp asking for ever, since the stream ended only when all replicas had said 410. It now also ends when one says so again, by which time the others have been tried.

**Cost.** A stream gets 410 if the only voter among its URLs is down at that moment, as in 0.4.0.

**Tests.** In `client/testdata/scenarios.json`, which all three libraries run: "a stream whose position one replica has archived goes on at another", and the two after it. The earlier rows had no tokens, and so could not see this. One of them expected a second round.
