# The TypeScript and Python clients: generated types, written behaviour

The clients' types are generated from the OpenAPI document each time that a package is built, and are never committed. Their behaviour is
written by hand, in 404 lines of TypeScript and 372 of Python. The Go client has about 1,400, with its types and the operators' routes.
The price is that building a package needs Go. We would commit the types if people had to build the packages without it.

## What the generators needed

The document said "exactly one operation" as an object with all the operations, and beside them a `oneOf` whose branches each required one,
typed as a bare `object`. Validators read that correctly, so Schemathesis had passed. `openapi-python-client` made two models of the same name for each
branch and dropped them, and a valid booking did not fit the type that `openapi-typescript` made.

A `Write` is now one of `BookWrite`, `CancelWrite` and so on, each a whole named schema. They are derived from the fields of the Go type, so a new operation needs no entry.
The document is thereby a little stricter than the server, which also accepts `null` for the other operations. The log keeps the single object, as `LoggedWrite`,
because a reader must cope with operations that are newer than it is. Lists in answers were also declared as possibly `null`, which they never are, and files as text.

## Options that were only weighed

- **Leaving out the `oneOf`.** The generators would be content, but a write with no operation would pass the type checker.
- **Committing the types,** with a command to renew them. Every change to the API would then need Node and Python, or leave them stale.
- **Wrapping the generated Python client.** It has a class for each schema and a module for each route, and none of what is hard: sessions, retries and streams.
  `datamodel-code-generator` gives `TypedDict`s, so a request in Python reads like the JSON in the API's guide.
- **A library for server-sent events in TypeScript.** The standard drops a block that has an id and no data, and that is how a quiet stream learns where to resume.
  `httpx-sse` passes such blocks on, so Python uses it.

## How they are checked

Sixteen workers share one client while each of three voters is killed or frozen in turn, and what they were told is compared with the log. In one run the TypeScript client made
3,077 writes, of which 18 were stored twice by a retry, and the Python client 1,973, with 19. Each took effect once.

We planted three bugs in both clients. Sending no session was caught by a read that missed its own write, and not resuming by repeated events.
A new id for each retry was *not* caught at first. We counted bookings, and the extra write had been rejected, since its hour was full. The test now counts ids too, and catches it.
