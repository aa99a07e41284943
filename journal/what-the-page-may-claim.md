# What the page may claim

**The page says only what a replica has told it or the user has confirmed. Where it can't know, it asks or says so.** Nine kinds of false statement were found by using it as a newcomer would.
Each came of putting a likely fact in the place of a known one, and each now has a browser test. We would drop one of the questions below if a browser or a replica came to know the answer.

| it took | for | it now |
|-|-|-|
| a booking's first slot | the one that has changed | compares the slots as sets, in `difference.js`, for every view |
| the event `afterprint` | a sheet on paper | asks |
| its own link | the crew's link | names the sites that are out of touch |
| an acknowledged outage | a mended one | reads `/v1/outages` |
| a taken unit | another crew's | looks before it books, and otherwise blames nobody |
| the zone at its start | the present zone | formats the time on the wall |
| its origin | its address | resolves every address against its own files |

## Printing

A browser fires `beforeprint` and `afterprint` whether the dialog is confirmed or cancelled. We weighed three answers, and built the third.

- A modal question after each print. A dispatcher who walks to the printer comes back to a blocked page.
- Recording a print only once it is confirmed. Whoever ignores the question then gets no marks at all, which is the dangerous side.
- Recording every print as unsure. A line is marked if it differs from the last sure print of its time, or from any print since. Only a yes erases marks, so to ignore the question gives too many and never too few.

Prints were kept by incident and period, so that moving the period by an hour lost them. They are now matched slot by slot, by overlap. The old records have the same form, and count as sure.

## Outages

The list of changes says that a booking has a broken unit, but not which of its 14 slots, and it forgets that at the acknowledgement. The existing routes could answer only by reading every future booking,
or with 98 timelines of 50 units for a fleet of 4,900. One route now walks the fleet, and reads the calendars only of units that have an outage. It took 10 to 18 ms with 4,900 units and 2 million reservations, in single runs on a busy machine, and every view still opened within 0.45 s.
A crew's phone calls it only if it has a broken booking of several slots.

## Zones

Formatters are made once, which took a week's board [from 329 ms to 32](page.md#smaller-decisions), but each keeps the zone of its making. Making them anew when a poll sees another zone would leave a second
in which input and output disagree. They now format in UTC a time that `Date` has moved onto the wall, so both directions have one source. The poll remains, only to redraw.

## Proxies

We expected two faults behind nginx, the buffered stream and the absolute paths. Reading what nginx does to a request showed four more.

- It replaces `Host`, so a QR code led to `127.0.0.1`. The caller now gives the page's address.
- For the same reason the check of `Origin` against `Host` would refuse every sign-in on plain HTTP, where browsers send no `Sec-Fetch-Site`. To trust `X-Forwarded-Host` needs a setting in the proxy. The page sends a header that another site can't send without a preflight.
- A stream that named 1,000 writes had a line of some 40 KB, and nginx takes 8. Commit a79b47cf split lists at 6,000 bytes, and followed the later writes only once the earlier were final. The page now sends a long query as a body, as the libraries do, which is less code and follows them all.
- Two replicas under two paths shared one token, one outbox and one cache of files, of which each deleted the other's. All are now kept by path.

## The last word

The form names the version that it started from, so that it undoes no dispatcher's edit. A second change then failed on the first: without a replica both named the same version, and in a dark camp the second named an edit that was later lost.
To leave `if_version` out while an edit of one's own waits would give up the guard just when it is needed, in a long outage. To merge the two edits in the outbox is unsafe, since an attempt without an answer may have arrived.
So each edit names the one before it, and the rules let that pass if it failed only for want of a unit. One merge is safe: the edits behind a book have never been sent, so if the book is refused, the first of them becomes the book.

## Owners

A mistyped `for` makes a booking that nobody hears of. To offer every owner in the list would spread the mistake, so the page offers only names that have booked for themselves. It warns, and does not ask, because many bookings rightly have no crew.

## What went wrong

- The first warning called a camp "out of touch" in the seconds before an office had first heard of it, while that camp was connected. No assertion saw that; a screenshot did. Another showed a crew whose running shift had been diverted being told that it "still has" the truck, for the hours that were over.
- A check of holds before sending refused, in a cut-off camp, a hold whose rival had been ended elsewhere. An older test caught it. The replica decides, and the page only explains the rejection.
