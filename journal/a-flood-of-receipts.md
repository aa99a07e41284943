# A flood of receipts is shown only to those who ask

**Decision.** A replica puts at most 4,096 receipts a second on top of its view unasked. The rest of a flood goes on only for a client that needs it, one stream at a time. Whatever nobody asks for is never applied twice, since the log brings it.

**Figure.** 200,000 receipts in five seconds cost a laptop 0.06 s if nobody asks, and 2.1 to 2.4 s if somebody asks for them all, as they always did before (`BenchmarkReceipts`). A laptop whose own crew follows its writes pays for its own stream, which in a camp of five is a fifth.

**We would undo it** if dispatchers missed the other replicas' results in their lists during the seconds of a fast return. A slow link never reaches the limit.

## The problem

Every replica of a camp applied each result of its backlog twice: once to the overlay as a receipt, and once to the tables as a commit. A receipt took 12 µs, about three times as much as a commit, because the overlay of a long tail is large and cold, and two notices have to be merged.
In a return in which all 200,000 came ahead of the log, that was 2.4 s of a laptop's 12.6. The collector took another 1.2 s.

## The options

| | |
|-|-|
| Delete receipts from the overlay, about 1,000 lines, and only answer waiting clients from them. | A session that has been given a final result must not read a view without it. So a crew that had just made an urgent booking would have its reads refused, and its writes answered `pending`, until the log came. That is 10 s on `geo`, and minutes on `thin`. [Lists would also lag](receipts-on-top.md) by 1 to 11 s. Users would notice, so they stay. |
| Apply them at the next read. | A returning camp is read 20 times a second, so that saves nothing, and the reader waits for it. |
| Make a receipt cheaper. | Its profile is flat. Notices take about a third, the row a sixth, and requests and orders a sixth. We saw no way to halve it without a second way to apply a result. |
| Apply only those of the replica's own streams. | It needs no clock. But a dispatcher at the server would lose the laptops' results on `thin` too, where they matter most and cost 1% of a core. |
| Apply them all, at a limited rate. | The view would work through the oldest while the log overtook it. It would still pay for 4,096 a second, to show a part that nobody chose. |
| **Give a stream up once it is more than the allowance behind.** | Built. An urgent write's stream is never far behind, so its result is still shown at once. |

A client asks in the ways that already brought a commit on top of an old view: it waits for a write, reads its result, follows it in a stream, or has it in its session. The page follows the writes of its outbox.
Since [a later change](what-a-return-costs-a-camp.md#receipts-that-nobody-read), a client that has only been told one result far down a stream asks for that stream at its next read or write.
A replay that has not been shown yet takes all receipts, since each spares it a write. So a restart shows all that was shown before.

## What it costs

A session takes in all the receipts of a view that it reads. So a client that moves from a replica where a stream was asked for to one where it was not waits for that stream, once. That is half a second for 40,000 writes.

Receipts now go on top by stream, and not in the order of their commits. The view kept them in one sorted list, into which two interleaved streams would have been inserted in quadratic time. It now keeps a list for each stream.

On a quiet `geo` link only 30,000 to 80,000 receipts come [before the log is near](end-of-a-return.md), so there the gain is 0.3 to 0.9 s. In one such run a laptop put 6,200 of 29,400 on top, for 0.08 s.

## What is left of a backlog's cost

In that run, with 830,000 commits, a laptop took 5.6 s in its profile. Applying was 2.2 s of that, and the collector 0.5. The backlog itself accounted for about 0.6 s:

| | s |
|-|-|
| Reading its bodies back and storing them with their commits, for retries and reasons | 0.25 |
| Deciding new writes, and the last replays | 0.16 |
| Receipts, with their checks | 0.13 |
| Dropping it from the tail, in one step | 0.01 to 0.02 |

So we left the tail's removal of committed writes as it was.

## How we know

`bayou.TestOnlyReceiptsThatComeInAFloodWaitUntilSomebodyAsks` has a slow link and a fast one. No simulated run reaches the real limit, so in half of those with `--receipts` the camps take eight a second for a flood.
