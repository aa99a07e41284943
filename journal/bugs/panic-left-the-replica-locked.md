# A panic in a request left the replica locked for ever

reads-3. A client's call runs on its request's goroutine, where `net/http` recovers from a panic. The node's lock then stayed held, or a half-changed replica went on serving, while `/healthz` said 200.

A panic in a step, a look, a job or a route now stops the node with the stack as its error, and the process ends with a failure. Nothing is flushed or closed, since any lock may be held: the folder is left as after a crash.
Until the process has ended every route answers 503. Only a panic in a request without a good token, or at a route that needs none, ends just that request. At first those routes stopped the node too, so that one slip there would have let any stranger end any replica (xthief-2).
`TestNoRequestStopsTheNode` sends random requests to every route, with forged sessions and broken connections; 120,000 of them found no panic.
`TestAPanicStopsTheNode` and `TestAPanicInARouteStopsTheNode` show it. The cost is that a slip in a route, which used to fail one request, now restarts the replica.
