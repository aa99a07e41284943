# A burst left a session too large to join

**Found by** a tester (a model), in 0.4.0.

**How it showed.** After about 950 overlapping writes behind default nginx, every call of a Go client got 413 for good, even a reset.

**Cause.** All tokens went into one request to `/v1/session`, which passed the proxy's 1 MiB. Nothing else shortens a session.

**Fix.** All three libraries join about 256 KB at a time, and at most about 2,048 tokens, since a replica takes 4,096.

**Tests.** In `client/testdata/scenarios.json`, which all three libraries run: "a session that no proxy would pass is joined in parts", and the one after it.
