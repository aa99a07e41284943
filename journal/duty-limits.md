# Duty limits

**Decision.** A duty limit is one more part of the dependency check, and it judges only the time that a write adds, from the present on. [spec/agency.md](../spec/agency.md#duty-limits) has the rules.

**Figure.** With three limits on aircraft and tenders, and with incidents and attributes, a write takes about 12.4 µs to decide, against 10.8 on the usual mix (`BenchmarkDecide` in `bayou`, 200,000 writes, in turns on a busy machine). Without a limit the check is one comparison.

**We would undo** the exemption of a booking that has begun, if camps used it to work days beyond a limit. The remedy is a result that can cut a slot short.

## Measured

The machine was busy, so differences of a tenth are noise. Deciding is in µs a write, for 200,000 writes.

| | before the level | the usual mix | `--mix agency` |
|-|-|-|-|
| One lane | 12.1, 11.8, 11.7 | 11.1, 10.0, 11.4 | 12.3, 12.6 |
| Four lanes | 10.5, 8.9, 10.0 | 8.9, 7.3, 8.1 | 8.8, 8.9 |
| One lane, after 1.2 million commits | | 18.5 | 14.1 |
| One lane, a million blind writes of three camps | | 12.7 | 13.2 |

A return of 50,000 writes that had missed 80,000, with 7 replicas, once each: the camp was settled after 4.5 s with the agency's mix and 4.7 s without. It sent 11.9 bytes a write against 12.0, and got 9.7 against 9.6.
The model agreed with the first, and with a run in which the primary was killed and the camp's server crashed.

**At the full `--size small` it is slower, and we have no run of the usual mix beside that.** With 3 million commits the primary made 7,000 commits a second in one run, and 15,000 in another, on an overloaded machine. Neither was checked to its end.
In the second, deciding took about 45 µs a commit, of which searches had two thirds and the duty check a sixth. Probably a search that passes over a unit for its hours goes on through many more that are busy.
Remembering that a unit's day is full, in the search's index, is what we would try.

Reads are whole answers through HTTP, from `BenchmarkReadsUnderLimits`: 4,900 units, all within reach, and 20,000 requests of 20 incidents with priorities.

| | no limit | 20 hours in 24 | 8 in 24 |
|-|-|-|-|
| Offers | 0.8 to 1.0 s | 1.6 to 1.7 s | 2.2 to 2.6 s |
| Warnings | 19 ms | 19 ms | 92 ms |

Offers remember the booking that was last in a unit's way, but not that its hours were. So a request that is too long for every unit looks at all of them. Working out a unit's hours for a divert only when it is the best so far gained nothing that we could measure.

## Why the added time

A unit can be over its limit without any fault: the limit is new, a dispatcher overrode it, or a cover was kept. A check of the whole calendar would then refuse the edit that shortens the day, and the one that changes a note.
It would also refuse to record time that has been worked. Judging what is added needs no special case for any of these.

## What stands all the same

- **A covered booking.** Its camp checked it against what it knew, and the cover is a promise.
- **A booking that has begun,** whole. A result gives each need a slot or gives none, so it can't keep the morning and refuse the evening. The choice was between losing worked time and passing the limit.
  The shown slots of a retry come from its ticket, which is not signed, so a crew that forges one can pass as begun. Dispatch sees the excess.
- **An override,** for the whole write. A note on each need would be one more field in every need, for a rare case.

The excess is worked out when it is read. A stored one would have to change with each later write, and so would be in the footprint of all of them.

## What is not stored

- **Totals.** The check reads the unit's calendar within the longest window on either side of the slot. That is a row which the write reads anyway, so the parallel draft, receipts and checkpoints have no new row to know but the limits themselves.
  The price is that archived time doesn't count.
- **The limit that was in the way.** The `reason` finds it when it is read. A result has no room for a name without new columns on the link.
- **The cause, in a ticket.** A ticket says `held`, because release 0.3.1 refuses one with a cause that it doesn't know, and a crew may retry at an old laptop.

## What the model found

We expected the check of a slot to be the only hook. There were three more: an overtaken edit that is spliced into a booking adds time without being checked, an amend must count what it asks for again in its later needs,
and the cause of a change looks at the shown slots by itself, so that a loss to a limit read `better_choice`.
