# Go clients hung on one shared connection

**Found by** the review of the clients at 28fc2a94, and the review of the code.

**How it showed.** Over TLS, `watch` retried for ever on a dead connection, batches held each other up, and a busy voter took their senders for strangers.

**Cause.** The client spoke HTTP/2, and the limits at both ends assume one request to a connection.

**Fix.** It speaks only HTTP/1.1, like the other libraries. [So do replicas](../only-http-1.md).

**Test.** `TestRequestsOverTLSShareNoConnection`.
