# Keeping URLs and headers short

**Decision.** Any `GET` may come as a `POST` with `X-HTTP-Method-Override` and its query as the body. `GET /v1/session?tokens=` joins session tokens. The libraries use the first beyond 6,000 bytes of query, and the second beyond 6,000 bytes of tokens. All callers that find too many tokens at one time share one join.

**Figure.** A client with many overlapping requests waits for at most two joins before each, and one with a handful for none. `TestLongListsAndSessionsPassAProxy` makes 1,000 writes at once through a proxy that allows 8,000 bytes a line. It was not timed.

**Undo it if** the extra round trip shows on a far link for a program that writes from hundreds of threads. Batches are the first remedy there.

## The problem

Overlapping requests each get a token that lacks the others' writes, so a client sent them all: up to 1,024, of up to 2 KB. `watch` names up to 1,000 ids in its URL.
A stock nginx allows 8 KiB a line, and the replica had to allow 2 MB of headers to any stranger.

## Options

All but the last were only weighed.

| | |
|-|-|
| Fewer requests in flight | Tokens of 1 KB would allow six. |
| Join in the client | It would have to read tokens, which we had just stopped. |
| Join by ordinary reads, a header's worth at a time | It needs nothing of the replica, but 256 tokens take about 50 requests in four rounds. |
| Split a long list over several streams | Each has a position of its own, and a program saves only one. |
| **A body for the query, and a route that joins** | One convention serves both, and every later list. |

The body is read only after the bearer token has been checked. A token that can't be read leaves a garbled one in the union, so that the next request fares as it would have with the originals.
A join that began before a caller came may lack that caller's last write, so the caller waits for the next. It takes no place among the requests in flight, since all of those may be waiting for it.
