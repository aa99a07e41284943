# Duty limits

**Decision.** A duty limit is one more part of the dependency check, and it judges only the time that a write adds, from the present on. [spec/agency.md](../spec/agency.md#duty-limits) has the rules.

**Figure.** With limits on most kinds and incidents on the books, a write takes about 12.4 µs to decide, against 10.8 on the usual mix (`BenchmarkDecide` in `bayou`, 200,000 writes, in turns on a busy machine). Without a limit the check is one comparison.

**We would undo** the exemption of a booking that has begun, if camps used it to work days beyond a limit. The remedy is a result that can cut a slot short.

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
