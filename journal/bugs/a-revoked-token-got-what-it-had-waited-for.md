# A revoked token got what it had waited for

A tester (a model) found it in release 0.4.0. A voter was off while a backup job's token was revoked. When it started, the token asked for a backup. The voter waited until it had the whole log, with the revocation, and then sent it all.

The token was judged when a request came, and again after the route of a GET had returned. A file's route returns before it waits, so the second check came too early. A walk through the table of routes showed more of the kind:

- A file that was being sent or received went on after the revocation.
- `POST /v1/positions` and `POST /v1/session/reset` wait as reads do, and were not judged again. The first then moved units on the map.
- A write whose body came slowly, or which waited for its turn, was stored. The primary rejected it, but it took up its id.

Every route is now judged again when it returns, unless it has stored a write, whose author must learn the result. A write is judged in the step that would store it, and a file before each piece.

`internal/api/revoked_test.go` shows it. Its tests walk the table of routes, so a new route is tried too.
