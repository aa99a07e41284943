# Batches over HTTP/2 held up a client's bookings

**Found by** the review of the code at 28fc2a94. With 240 batches under way on one connection, a single booking took 7 to 9 s in place of 0.2 s.

**Cause.** A batch waits at a voter with its body unread. Over HTTP/2 those bodies fill the connection's one window.

**Fix.** Replicas [serve only HTTP/1.1](../only-http-1.md).

**Cost.** A program that insists on HTTP/2 needs a proxy.

**Test.** `api.TestAClientThatPrefersHTTP2IsServedWithHTTP1`.
