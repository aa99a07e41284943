# Where two promises clash, both bookings stand

**Decision.** A request refuses a book only on exact evidence, which is the same incident and number and no cover. It never takes a unit from
a final or a covered booking. The second booking stands under a marked number, and dispatch is shown the two together. That removed about 90 lines of rules
and state, and 60 from the two judges. The price is that a dispatcher must cancel the spare unit, which 0.3.1 freed by itself.
We would undo it if spare units were often left unnoticed in the field.

## The problem

Three promises can't all hold: a cover stands, a final booking stands, and a request gets one unit. A crew books a held tender in a dark camp, and
radios the same request in. The office books another. When the link returns, one promise must give way.

In 0.3.0 the cover did. In 0.3.1 the final booking did, and that bred three more rules: the loser gets a need, a session's own later booking
wins after all, and edits that could not know of the loss leave that need alone. A fourth bug remained. If the crew had cancelled its covered booking, the book
still took the request, the cancel followed, and nobody had a unit. No clause mends that: when the book reaches the primary, nothing shows whether its cancel is behind it on the link.

A spare unit costs money and one click. A wrong decision leaves a crew with nothing. So the third promise gives way.

## How the second booking is stored

| | |
|-|-|
| Under the same number. | The index from a number to its booking has room for one. Once the second was cancelled, the first would no longer be found, and a third could be booked. A replica of 0.3.1 would also hide one of the two while a result is ahead of its log. |
| Without a number. | Nothing then ties it to its request, for people or for the list of doubles. |
| With a fixed mark, as in the first trial. | A third cover shares the second's number, with the faults of the first option. |
| With a counted mark, `E-7 (double 1)`. | Chosen. Each number still has one booking, so no index, checker or older replica changes. |

The mark has one cost in a rolling upgrade. A laptop of 0.3.1 that has only the result compares a retry with it, finds another number, and answers 409. The booking stands all the same.

With no ranking of bookings, the state no longer records which of them a dispatcher or a cover has made. Those results lost an attribute.

## The rules that this belongs to

Each search of worked hours and requests had found some thirty bugs, and each set of fixes had made about a dozen. These rules end that:

- A booking's `slots` are its reservation, and the rules for their past time are frozen as they were in 0.3.1. Pay comes from the timesheet, which no rule reads.
- A request refuses a book only for the same incident and number, and never takes a unit from a final or a covered booking.
- Bookings and needs with one owner and number, and with overlapping time to come, are shown to dispatch together.
- An answer says "covered" only if an office will wait for that replica.
- Where the log can't tell two histories apart, the product shows both, and the specification lists that as a limit.

A trial without spans, regained hours and spared hours would have removed 1,450 lines, and changed the verdict of none of 113 scripts. But a lone crew's `slots` were then wrong
in 20 of 1,031 random stories, against 3, and it mended no known bug. So that code stays, and is no longer mended. A past slot that differs from a right timesheet is not a bug.
