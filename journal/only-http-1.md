# Only HTTP/1.1

Replicas, the libraries and the command line speak only HTTP/1.1. It costs a TLS handshake for each request that is open at one time. We would offer HTTP/2 again only with limits that are made for many requests on one connection.

HTTP/2 came with TLS in 0.3.0, and caused [three faults](bugs/go-clients-hung-on-one-shared-connection.md) in the Go client, which was the only library that spoke it.

| option | |
|-|-|
| Only the Go client keeps to HTTP/1.1 | Built first, and kept, since a proxy may speak HTTP/2. It left [the stall](bugs/batches-over-http2-held-up-bookings.md) to any program with a transport of its own. |
| Pings in the client, and larger windows at the replica | A window that covers every waiting batch costs that much memory for each connection. Not built. |
| **Replicas serve only HTTP/1.1 as well** | Chosen. It deletes the charge for strangers' streams, and the exception for connections that they share. |

**A wrong guess.** We first kept HTTP/2 for browsers. They open six connections to a site, and we believed that each tab of the page kept one for its events. That was read from a test's outdated comment. One tab has long listened for all, as `TestManyTabsShareOneStream` shows.
