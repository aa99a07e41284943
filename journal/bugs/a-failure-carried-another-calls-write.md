# A TypeScript failure carried another call's write

**Found by** a tester (a model), in 0.4.0.

**How it showed.** Twelve overlapping calls failed in a short outage. Each caller sent its failure's `writes` again, and was told `committed`, `booked`. The store had one booking of twelve. A write that was aborted threw the signal's own error, with no id to send again.

**Cause.** Calls that share a join of the session got one `Failure` object, and each set `writes` on it.

**Fix.** `Failure.of` makes a new failure for each caller of a join, and for each write. An aborted write throws one too, and keeps the name `AbortError` for programs that look for that. In Python, closing the client under a write raised a bare `RuntimeError`, and now raises a failure with the writes. Go had neither fault.

**Tests.** In `client/testdata/scenarios.json`, which all three libraries run: "calls that share a join which fails each get their own writes" and "an aborted call has its writes".
