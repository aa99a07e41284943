# HTTP/2 is for browsers

Replicas offer HTTP/2 over TLS, and the libraries and the command line speak only HTTP/1.1. We would stop offering it if the page's tabs shared one event stream.

HTTP/2 caused [three faults](bugs/go-clients-hung-on-one-shared-connection.md) in the Go client, which was the only library that spoke it.

| option | |
|-|-|
| Serve only HTTP/1.1 | It mends all three for every program. But a browser opens six connections to a site, and each tab keeps one for its events, so with six tabs no booking could be sent. It would also leave the dead connection behind a proxy that speaks HTTP/2. Not built. |
| Pings in the client, and larger windows at the replica | A window that covers every waiting batch costs that much memory for each connection. Not built. |
| **The Go client keeps to HTTP/1.1** | Chosen. It costs a TLS handshake for each request that is open at one time. |

A program that brings its own HTTP/2 transport, and sends hundreds of batches at once, can still hold up its own single bookings. In Go it should start from `client.NewTransport`.
