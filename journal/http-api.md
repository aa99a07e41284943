# The HTTP API: who parses, and who merges sessions

**Decision.** One table of routes feeds both the router and the OpenAPI document, and a request's body is parsed once, a write at a time.
Session tokens are opaque, and the replica merges them. An event stream has no queue.

**Figure.** Turning JSON into a validated, encoded request takes 5.5 µs a write. We never measured the usual path through Huma, the library that writes the document.

**We would undo** our own parsing if Huma's could read a batch without holding all of it, and could name the field and the remedy in each error.

## Huma writes the document but serves no route

A batch holds up to 10,000 writes and lands on a laptop. Huma's usual path holds the whole
body, parses it into maps to validate it, and parses it again into structs. We also wanted
every error to name a field and a remedy in the same words, whether JSON, a parameter or the
booking rules found it.

So one table of routes feeds both `net/http`'s router and Huma's OpenAPI generator, and bodies
are read once, a write at a time, by `go-json-experiment/json` (the coming `encoding/json/v2`).
It refuses unknown, repeated and wrongly cased fields and says where they are, which
`encoding/json` does not. We chose this on reasoning and never measured Huma's path.

What we built costs this much a write, on a 32-core machine that was busy with other work
(`go test -bench . ./internal/api`, bookings with two fallbacks):

| | |
|-|-|
| JSON to a validated, encoded request | 5.5 µs |
| An entry of `/v1/log` | 5.0 to 5.6 µs, of which encoding JSON is a little over half |
| An entry of `/v1/results` | 2.9 µs |

The price is that a route's list of parameters and its handler could drift apart. They share
the parameter values, and the schemas come from the types that are really sent.

## Overlapping requests

Two writes that are in flight together return two tokens, each without the other's write.
Keeping the last one would lose a write from the session. We considered sending one request at
a time, which puts a round trip between writes, and merging in the client, which makes the
token's format public for good. Instead the client keeps every token that no later answer has
superseded and sends them all, and the replica answers with their union. Tokens stay opaque,
and there are never more of them than requests in flight.

## Events have no queue

A stream holds a commit number and a cursor, and pulls from the log at its reader's pace. So a
slow reader costs the replica no growing buffer, and an event's id means the same at every
replica. The price is that an id can't say which tentative results were seen, so a resumed
stream repeats those that have changed.

## An export reads in the order of the log

`export` lists the calendars and then asks for each booking, since crew, incident and note stay with the write on disk.
That ran at about 1,000 bookings a second, or half an hour for a season. The requests looked like the cause, and were not.
Calendar order is random in the log, so nearly every booking had the replica decode a whole range or block, of which it caches four.

A hold now says which commit `made` its booking, and the command line asks in that order (7ce9ae0). With 300,000 bookings
made in random order, at a laptop on a busy machine:

| | in calendar order | in the log's |
|-|-|-|
| One day, 24,000 bookings | 21.5 and 31.6 s | 2.5 s |
| All | not run | 23.3 s |

It costs a calendar read one lookup for each hold. We only weighed a route that pages through all bookings, which would save
the requests too but not help a narrow export, and learning the order from `/v1/results`, which reads the whole log for a single day.

## Holding the document to the server

The first Schemathesis run found no 5xx, and 12 mismatches. Eleven were requests that fitted
`/openapi.json` and were refused, because it gave types and no limits. The document now takes its
limits from the constants of the booking rules. Some rules are beyond JSON Schema: a window's end
after its start, a condition that compiles, an opaque token. We could have turned that check off.
Instead `.ci/schemathesis.toml` allows a 400 on just the operations with such rules, and pins the
session token and the timeout.

Reading our contract again beside the code found what no fuzzer would, since document and server
agreed: a radius of zero was taken for a missing one, one over 2,000 km was refused though the
geometry holds to the antipode, a session token from another cluster stopped a write, and `"lat": null` meant
the equator.

**A garbled session token on a write** has had both answers. Two of our rules meet there: a malformed request gets a 4xx, and a write is accepted whatever its token says.
From a3ca486 it got 400, on the reasoning that noise says nothing. Each independent check then reported that as a broken promise. The refusal protected nothing either, since all
that a client could do was to send the write again under a new session. So the write is accepted, and only reads are refused.
