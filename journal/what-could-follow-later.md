# What could follow later: an annex, or a net delta

**Decision.** Notes and labels still travel with their writes and commits, and there is one way of catching up. The annex below is designed and measured, but not built. The net delta is measured, and does not pay.

**Figure.** An annex of notes would save 1.1 s of upload on `geo`, which would meet the aim of 9 s. It would save 25 s of download on `thin`, where a return [takes 194](one-camp-at-its-floor.md), and so would not meet the aim of 150.

**We would build** it if a write could count as served while its note can't be read. The last byte comes no sooner with an annex.

## Measurements

Commit f83416df has the trial, `BenchmarkLeanReturn`. These are its figures on the recordings of `emberlab bench settle --record`, in bytes for each write or missed commit.
The last row is a computed entropy, and the others come from the coder. None includes what an annex or a delta would need to name and sign its parts.

| | usual | bad day | `--notes` | `--uuids` |
|-|-|-|-|-|
| up: whole | 9.30 | 27.48 | 15.39 | 25.50 |
| without notes | 8.06 | 20.31 | 8.41 | 24.09 |
| and without crews and incidents | 7.59 | 19.47 | 7.91 | 23.54 |
| down: whole, with seals | 7.98 | 17.70 | 10.19 | 24.12 |
| without notes | 6.80 | 11.06 | 6.46 | 22.86 |
| and without crews and incidents | 6.05 | 10.09 | 5.74 | 22.11 |
| net delta: the last row of each booking that stands or was known | 3.80 | 14.95 | 5.21 | 11.16 |
| that, without notes, crews and incidents | 2.66 | 7.84 | 2.66 | 9.95 |
| only the slots that are newly taken | 0.72 | 1.50 | 0.81 | 0.82 |

In a whole return, a byte of each write is 0.84 s on `geo` and 4.2 s on `thin`. A byte of each commit is 0.84 s and 21 s.

## On the wire

We coded a newer recording in each form (fe6c225d), and sent that many bytes through `lab/link/bare` with real packets, beside the upload. Each download includes the camp's own results, and the logs their seals. These are single runs, and no replica applied the bytes.

| what goes first | MB up, down | `thin`: up, down | `geo`: up, down |
|-|-|-|-|
| whole writes, and the whole log | 1.89, 8.21 | 43.4, 178.3 s | 8.92, 8.22 s |
| the log without notes | 1.89, 7.03 | 43.2, 153.1 | |
| writes without notes too | 1.64, 7.03 | 37.5 up | 7.82, 7.23 |
| the net delta | 1.89, 4.02 | 43.2, 88.8 | |
| the taken slots | 1.89, 0.96 | 42.8, 23.1 | |

A return ends about 0.6 s after its upload on `geo`. The benchmark's log on `thin` is 7% longer than this one.

## The net delta

A camp has settled when it serves every write's result, and a delta has only the last rows. So the log must still follow. On `thin` the camp would see every booking after 89 s in place of 178, and settle after about 260.
On a bad day nearly all bookings stand, and the delta is 84% of the log. We had hoped for more, from traffic in which many bookings are cancelled.

**The taken slots alone are the better buy.** They would tell crews what is free after 15 s, or 32 on a bad day, and put the log back by 9%. The downlink carries them while the backlog is still going up.
But a view would hold slots that belong to no booking it knows. The rules, the lists and the promise that a camp's replicas agree would all need that case, and every replica of the camp would decide its tail again. We did not build it.

A camp's own results already go first, as [receipts](receipts.md). As [replies](replies.md) they take about 6 s of `thin`'s downlink in place of 38, so the rest of the log comes that much sooner.

## The design of an annex

**Labels stay.** They are worth half a byte to one, but they are in the tables, the indexes and the notices. A list by crew would be wrong or would wait until all had come.
A note is in no table: a row only names the write whose result has it.

**Downward.**

1. A result says only that it has a note. The notes of a segment lie beside it, in a hash chain of their own, and the seal signs both digests. So a relay can alter neither.
2. A far link that is behind sends the results first, and then the notes in order. Within a site, and on a live link, both go together. Voters always have both.
3. A replica has two heads. A read that needs a note beyond the second waits for it, and asks for that segment's notes out of turn. So no answer shows a booking as if it had no note.
4. A replica doesn't adopt a base, write a backup or help a voter recover beyond its second head. The benchmark reports when that head has arrived.

The second digest costs 0.06 bytes a commit, so `thin` would need about 151 s. A crew that reads a booking with a note would wait a round trip meanwhile, so it is doubtful whether that write is yet *served*.

**Upward** is much harder, for 1.0 s.

1. The origin signs two chains, and the primary commits a write with its note still owed. The note must later commit as an entry of its own, and the camp must keep the write until then.
2. A retry and a conflict may differ in nothing but the note. A hash of 16 bytes is longer than the usual note, which takes 9. So a second copy of an id has to wait for both notes, and its stream waits behind it.
   One write in a hundred is a retry, so the camp must send at once the notes of the ids that it holds twice, and the primary must ask for any others.
3. If the camp's disks are lost in between, a committed booking owes its note for ever. Today the write would be lost whole or not at all. A read can't wait for that, so the API would need a state for it.

A camp also tells a retry from a conflict by the note in the committed result. Until that had come it could only answer `pending`.

Both change the encoding of results, the seal and the store, and the simulation's judges with them.
