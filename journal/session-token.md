# A session token that always passes a proxy

**Decision.** The token has a package, `session`, and a body in CBOR. It holds the commit and the writes that a replica must have, the lines that order the session's edits, and the latest tickets. It never has more than 3,200 bytes.
When it would, it gives up what costs only time or convenience, and then says that it has overflowed. It never lets a replica show less.

**Figure.** A client with waiting writes at one replica has a token of about 700 bytes, where it had 28. With 51 streams it stays under 1,000. The tickets cost a single write 29 to 83 µs of about 550, from client to client on a busy machine ([the runs](one-write-path.md#what-it-costs)).

**Undo it if** all programs come to send their own tickets. The list can then go, and the token is small again.

## The problem

The old token had seven hand-coded sections and could reach 55 KB. A stock nginx gives 502 for an answer with more than 4 KiB of headers, after the write has been stored.
Its vouchers, its checksums of pending ids and its numbering were three answers to one question: how is a retry to be decided as its first copy was?

## What goes when there is no room

| in this order | it costs |
|-|-|
| Plain tickets, already at 1 KB without the other kinds | A program that keeps no tickets may get another answer to an old retry. The booking is then listed. |
| More than 64 streams of early results | Reads wait for the log. |
| Covered tickets, and those of `pending` with `keep` | Such a program may lose a cover, or an answer that it asked to keep, to its own retry. |
| The other early results, and all but eight lines | Reads wait for the log; overlapping first edits are ordered only by their counters. |
| The oldest streams of its own writes, beyond about 200 | Tentative reads are refused until a reset. |

The last row is new, since the old token named 4,096 streams. We weighed three ways round it.

- **Let the token grow for that part alone.** Behind a proxy every write would then fail, which is worse than a reset.
- **Name streams by three or four bytes.** That only doubles the room, and a false match would break P5.
- **Let a later write stand for the earlier ones that its replica held.** That holds for commits, but a peer may have the later write alone.

The names are packed into one byte string. As CBOR arrays, 51 streams would take just over the 1,000 bytes that we promise for ordinary use.

## Tickets

One list replaces the vouchers and the checksums. Each ticket keeps a stamp, as those did, so that a join never drops a ticket for an earlier one. With a CBOR item for each ticket and a map to join them, a write made 406 allocations where it had made 294. As one byte string, and without a map for a single token, it makes 299 against 297.

At first the tickets without a cover had only the room that the covered ones left. The independent check showed that after a dozen covered answers a token took no other ticket at all, so the retry of a `pending` write with `keep` was answered, and its first copy then decided. 0.2.0 had always named the latest 32 of those. Now each of three kinds has its own room, and a token with covered tickets is up to 670 bytes longer.

The check then showed a `pending` write that had committed unread, whose retry with `stale=ok` was answered at a camp that lacked the commit. So those tickets now outlast the waiting writes, for 64 later answers. To keep them for good would leave 1 KB in a busy client's every token. To drop each when its result is shown would go by a 16-bit tag, and a long list of results would drop others by chance.

## Lines

A join keeps every line. We first thought that an edit which records two lines could end one of them. It can't: if x is on the second, y on both and z on the first, and they commit as z, x, y, then x undoes z.

A line is named by the replica that begins it, from its stream and a counter, which costs a far link less than the random number that we began with. To derive it from the first edit's id would tie a lost first copy to it, which is tempting. But a bare resend would then begin the same line again at epoch 1, and that session's new edits would be superseded by old ones.
So overlapping first edits each begin a line, and a session keeps 64.

With `Emberline-First-Session`, an edit takes the place that it had in that token, and epoch 0 on the lines begun since. Without the second part, a session's first edit would get a new line and undo the later ones (`TestARetryWithItsFirstSessionStaysBeforeLaterEdits`).

## Saved tokens

An old edit's stream and number act as its line and epoch, so we first turned an old token's positions into ordinary lines. That is wrong. Two devices that had written at one laptop would share that line, and one's new edits would supersede the other's for as long as both had writes waiting.
Such a line now only supersedes, and gives the new edit no place (`booking.AfterOld`, `TestSavedTokensDoNotMakeTwoDevicesOne`). An old token's checksums of pending ids are dropped. Those writes are listed in any case.
