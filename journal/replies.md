# A camp's own results, coded against its requests

**Decision.** Both ends of a far connection keep a backlog's writes until their results cross back, as receipts or in the log. Such an entry is a *reply*, and each of its fields is first compared with the request (`wire/column/reply.go`).

**Figure.** The results of 202,000 writes take 0.22 MB in place of 1.63, and on a bad day 0.30 in place of 3.94.

**We would undo** it if a link's two directions had to be coded apart, or if voters ran short of memory for the writes that are under way.

## What it gains

These are bytes a result, on the recordings of `emberlab bench settle --record`.

| | usual | bad day | `--notes` | `--uuids` |
|-|-|-|-|-|
| as any entry, at 66cae593 | 8.75 | 20.18 | 11.14 | 24.70 |
| as any entry, with [the new tables](tables-that-never-travel.md) | 8.09 | 19.52 | 10.41 | 24.07 |
| as a reply | 1.10 | 1.48 | 0.87 | 1.23 |

An estimate from before whole rows had said 64 KB. Heads, choices and the resources that searches found take about 0.4 bytes, which is near that. The rest is what the request doesn't have: the labels of old bookings, earlier answers, and the ends of pending ones.
The stream would cost 0.28 bytes, but results mostly come in the order in which their writes went, and both ends know that.

## Where the requests come from

We weighed looking them up in the camp's tail and the voter's history. The camp's decoder would need the replica's lock, a voter may have dropped a body, and the two could hold different twins of a thief's write.
What has crossed the connection is the same at both ends. The price is that a write which crossed an earlier connection, or another camp's, gets an ordinary entry.

The sender says of each message whether it keeps it, up to 48 MB. It forgets a write only when the result has come, so the voter can rely on it without any round trip. The voter may forget what it likes.
A limit that dropped the oldest would not do, because the sender is always ahead by whatever is under way. Messages of fewer than 16 writes aren't kept, so a link that never brings commits doesn't fill up with a trickle.

The coder runs no rule of booking. Working the result out from the request would save a little more, and would tie the link version to the rules level.

## A wrong guess

A reply doesn't code its sender, so we first gave all replies one stand-in. Its usual crew then came from another stream's dictionary, and entries arrived with the wrong crew.
The digest caught that in 15 of 40 seeds of the simulation. A guess must be a term of the dictionary that it is offered to. A test now sends every odd result as the reply to every odd request.

## What it changes elsewhere

A camp's own commits now take almost no time on the link, with or without receipts. [Receipts still stop when the log is near](end-of-a-return.md), but only to spare the camp's processors. We did not measure that rule again.
