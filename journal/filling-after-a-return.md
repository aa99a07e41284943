# Filling after a return

**The decision.** A replica proposes, and the client books. `GET /v1/offers` gives each unfilled request a unit and the book that takes it; the page, the command line and the libraries only send those books. With 4,900 units, an answer for 20,000 requests takes 0.7 to 0.8 s, and one for 350 takes 35 to 50 ms.
We would undo the greedy choice if real returns showed many requests left over that another assignment could have filled, and the split between proposing and booking if dispatchers wanted a table applied all or none.

## The problem

In a trial as an agency would run it, one return left 353 lost bookings. The page showed twenty cards at a time, each of which searched by itself, so the 353 had only 243 different first suggestions. A shell loop over `fill` took 46 s and had no preview. A 14-day booking was wholly lost to one of 30 minutes.
Once all were filled, *Not seen* had grown from 484 changes to 840, and still called them lost.

The page and the command line also each had their own idea of a substitute. Only the page knew that a `type1` may stand in for a `type2`.

## Proposing, and not applying

| option | why not |
|-|-|
| One write that fills everything | It needs a rules level, and would make the primary search for 20,000 requests in one commit. |
| A route that plans and books | What it booked would not be what the dispatcher had read. Its writes would also need ids, tickets and retries, which the clients have already. |
| The planner in each client | Five copies, and a search over HTTP for each request. |

Nothing new was needed to make a repeat harmless. Each book has its request's number, and the rules refuse a second booking for that. So the page's *Apply* doesn't even use the outbox, which could not hold thousands of writes.

Each book names its unit and falls back on a search. Without the search, a table that is a few seconds old would be refused here and there, and a refusal replaces the request's need by the book's first choice: the place where the crew had asked would be lost.
A need with a condition stays a search for the same reason.

## Outside the lock

A view can be read only under the replica's lock. So `fill.Take` copies the calendars of the kinds, the latitudes and the time in question, in the slices of a long read, and the choice runs on that copy.
Using the state's own search would have kept one definition of "nearest", but it can't know what has been offered, and would run under the lock. A test has the rules judge instead: on random fleets every book must get exactly what was offered, and no request that is left may have a free unit.

These are whole answers through HTTP from `BenchmarkOffers`, on four cores of a shared machine. Each is the range over three or more runs.

| requests | fleet | can be filled | |
|-|-|-|-|
| 350 | over 8 by 8 degrees, half booked | 350 | 35 to 55 ms |
| 20,000 | the same | 19,965 | 0.73 to 0.93 s |
| 20,000 | all within reach, half booked | 20,000 | 0.77 to 0.88 s |
| 20,000 | all within reach, 99% booked | 882 | 0.65 to 0.95 s |
| the last, without remembered clashes | | 882 | 2.65 to 2.86 s |

The worst case is a full fleet, since every request then looks at every unit. Each unit remembers the last entry of its calendar that was in the way. Requests come by start, so that entry mostly stops the next one too, and the scan reads 16 bytes a unit in order.
We had planned a bitmap of busy hours for this, and did not need it.

In a profile, reading the list of unfilled requests takes more than choosing: about 10 µs a request against 8. Much of the rest is 20,000 rows of JSON. That list told the meter a tenth of its real cost, so a slice held the lock too long: a short read beside the answer waited up to 25 to 99 ms. With the cost corrected it waited up to 13 to 33 ms, on a machine that was overloaded throughout.

Through the other interfaces, with one voter:

| | 350 | 20,000 |
|-|-|-|
| `fill --all --dry-run` | 0.10 s | 1.5 s |
| The page's table | 0.11 s | 0.47 s, for the first 2,000 |
| *Apply* | 0.21 s | 0.56 s, for those |
| `fill --all --wait` | 0.27 s | 10 s for 18,000, when it still asked for each final result in turn; it now asks for several at once |

## Keeping the rest

The first rule was "keep the unit if it is free for three quarters of the time". By that rule a 12-hour shift that has lost one hour gets three slots and two changes of unit, though a tender stands idle nearby. So a need of up to a day takes one other unit if there is any, and a longer one keeps its own.

If nothing can fill the gap, booking the rest would fill the request, and the gap would vanish from the list. So that is offered only on demand. Booking the gap under a second number, only to have it refused and listed, would have shown the crew a refusal of something that it never asked for.

## One row for a refilled loss

The two changes are joined when the list is made, and nothing is stored. The row is the loss's, with the new kind `refilled`, the slots of both bookings, and both marks in one string. A program that doesn't know the kind still shows what the crew has now, and still acknowledges both.
Keeping the kind `lost` with a new field would have hidden the new unit from such a program. Joining only on request would have left the API wrong by default, so it is the checkers, which judge by booking, that ask for `apart=true`.

The join is in `state`, since the counts are of the whole list and the two changes may be pages apart. It costs about 14 µs a pair, because numbers are read from the shelf: everybody's list with 40,000 refilled losses takes 0.64 s, against 0.07 s apart. That is the limit of this design. An index from a booking to its request's key would remove it.

## The index of doubles

Each page of everybody's unfilled requests looked at every numbered future booking, to find the few that share an owner and a number. With 200,000 that took 222 to 278 ms. It now takes 2.2 to 4.4 ms, after a first page of 227 to 359 ms (`BenchmarkUnfilledAmidNumbers`, old and new in turns, three times).

A commit only appends its booking and owner to a list, and only once somebody has asked. The next reader files those by a hash of owner and number, and keeps the ones that have met another as suspects. Like the other indexes it only grows, so forks and overlays can share it.

- An index by number alone is useless, since every incident has an E-7.
- A cache of the answer would be void at every commit.
- The first version built the index twice. A long read starts again on a snapshot, and only the parts that were begun before the snapshot count as built for the live tables. The benchmark's mean over three pages, 60 to 95 ms, gave that away.
