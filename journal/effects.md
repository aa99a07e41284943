# Effects

**Decision.** `booking.Rules.Decide` is the only code that knows what an operation means. It returns a result with a list of effects, of which there are six kinds.
Package `state` carries each kind out in one place (`state/effect.go`), for committed `Tables` and for the tentative `Overlay` alike.

**Figure.** Applying a commit costs what it did, 1.5 µs, and 2.2 million writes take 52 MB instead of 61. Deciding a write and then applying it takes about a quarter longer than executing it in place did.

**We would undo it** if that quarter came to limit the primary. The first remedy would be to hand the decoded result from the rules to the tables, which now decode it again.

## The problem

At 3a356a2 the effect of an operation was written four times: executed in place, executed in the layer, applied from a trimmed record, and applied in bulk.
Tests kept the four in step, and every replica had to know every operation. `Apply` also ignored a record that it could not decode, so a replica that met a newer operation would have drifted without a word.
Now it returns an error and changes nothing.

## The overlay

Tables and the overlay implement a dozen small methods that find and replace rows. Effects, queries and searches are written over those.

| option | |
|-|-|
| Execute in place, and undo before each commit, as before | The committed state can't be read meanwhile, and commits wait for the undo. |
| Copy each calendar and each chunk of the ledger that a tentative write touches | Weighed and not built. A short tail is rebuilt many times a second, and would copy kilobytes for each write every time. |
| **Keep only the new rows** | The overlay has small calendars of its own, and a new version of a record hides the booking's committed holds. Emptying it costs only what it holds. |

The list of resources is the exception. The first tentative put copies it and its spatial index, into memory that is reused, so that there is only one implementation of the fleet.

These are medians of five runs of `booking`'s benchmarks, old and new side by side on a busy machine. Single runs differed by up to 35% from the median.

| 2 million bookings, then a tail of 200,000 | 3a356a2 | effects |
|-|-|-|
| Apply a commit | 1.5 µs | 1.5 µs |
| Decide and apply, on a fork | 3.6 µs | 4.4 µs |
| Decide and apply, tentatively | 3.6 µs | 4.6 µs, of which deciding is three quarters |
| Heap for the history | 61 MB | 52 MB |
| Heap for the tail | 40 MB | 27 MB |

The history is smaller because a record no longer has a 32-bit fingerprint. It has the booking's version instead, which is mostly zero and packs well.

## Fences

A crew amended a booking in a cut-off camp, drove to an office, amended it again, and was told that this was final. When the camp returned, the first amend silently undid the second.

The second amend can't wait for the first, since writes must never wait. So it carries the session's positions in other streams, and if it takes effect it leaves a *fence*:
this author has overwritten this row, later than its writes up to these positions. The rules reject an amend or a put behind a fence as `superseded`.

- A fence is an effect, so replicas that see only results have it too, and their tentative views predict the rejection.
- Only positions that have not committed yet get a fence, and it is dropped when its stream reaches it. So there are usually none. The fences for a laptop that never returns stay, one for each row.
- Three writes at three replicas need nothing more. The last carries the positions of both others, and if it is rejected the middle one fences off the first. `booking/testdata/sessions.txt` has these cases.

The checks had missed the defect because they replayed the log against a model of the rules, and that log was a valid one. None of them compared the order of a session's writes with the order of their commits.
