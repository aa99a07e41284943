# An urgent book takes what is free

**Decision.** An urgent book no longer waits for a better choice. It waits for its camp's backlog only if the primary would reject it and the backlog may free a slot, or if it would get a unit that the backlog takes out of service. The camp needs no complete view to send it.

**Figure.** Behind a backlog of 200,000, 1.3% of urgent books wait if they have `keep`, as those of our clients do, and 4.1% if they don't. Before, 30% waited. The others are final within 2.5 s on `geo`.
So the target of 3 s is met by nearly every booking, but not by the slowest of every return. Among 25 bookings without `keep`, one waits in two returns of three.

**We would undo it** if crews minded the price. With `keep`, 2.3% get a later choice than they would have had after the backlog, and without it 7.7% do.

## The problem

In a return of 58 camps the slowest urgent booking took 35 s. In one camp's return we made 206 of them, and 62 waited for the whole backlog:

| | |
|-|-|
| 31 queued | A waiting write had freed their unit. |
| 6 queued | A waiting write had taken a unit out of service. |
| 21 were declined | This was a regression. Since 6984ff68 [the summary](where-an-urgent-write-waits.md#a-summary-of-a-long-backlog) also marked the units that go out of service. A usual backlog has more than the 128 marks allowed, so the whole summary was dropped, and every lost slot meant a wait. No test had more than 30 units. |
| 4 were declined | The summary said so, as designed. |

With half the cores, half of them also queued because the camp's view was behind, and so could not tell what they depended on.

[The earlier rule](where-an-urgent-write-waits.md) kept every answer, and we had refused to change an answer for speed. But a crew that marks a booking as urgent wants a unit now, and the wait seldom changed what it got.

## Which rejections should wait

The plain rule is that every rejection waits. We decided 10,998 fresh books offline, at ten points of a returning backlog after a million missed commits, and again at its end.

| | of all books | booked after the backlog |
|-|-|-|
| Rejected at once | 3.94% | 37 |
| of those, shown a rejection by their camp too | 1.82% | 1 |
| shown a booking | 2.12% | 36 |
| shown a booking, and the camp has seen the backlog vacate one of its slots | 0.85% | 31 |
| shown a booking, and a waiting write names the very booking in its way | 0.13% | 11 |
| **shown a booking, and a waiting write names a booking of the same client, or a search has failed, or a unit is out of service** | 0.83% | 36 |

**A rejection that the camp has shown too is final.** The camp decided that with the whole backlog in its view. On a day when the fleet is full, 94% of books are such, and none of 16,965 gained by waiting.

**The camp's own opinion is not enough for the rest.** It loses five books for good. A camp that is behind can't know where a booking is by now, and so which slot its cancel frees.
Marks for whole clients lose none, need no view, and take about 300 bytes with the broken units. So they are now the only kind of mark. Behind a short backlog they make a few more books wait than exact marks did, but that wait is short.

No rule that loses none of those 36 can go below 0.33%.

## Units that are out of service

At once, 2.0% of the books would get a unit that their camp has taken out of service, and three in four of those as their first choice.

The backlog has about 300 such writes, but later ones put most of the units back. The busiest units are among them, so to mark them all would hold up the most wanted bookings. The hint therefore marks a unit only if the view still has it out of service, or has yet to execute the write.

| for a broken first choice | waiting for a broken unit | |
|-|-|-|
| **The camp queues the book, unless it has `keep`.** | 3.3% without `keep`, 0.5% with it | Built. It needs nothing of the primary, so one of release 0.3.1 is safe too. |
| It queues the book only if its own old state has the slot free. | 2.0% | The earlier rule. The book gets the broken unit if a missed commit has freed that. |
| The camp adds `keep` to the express copy. | 0.9% | The log would show a write that nobody sent, and four checkers would have to allow that. |
| The rules skip the units that the hint names. | none | A primary of release 0.3.1 would ignore the hint and grant the unit. It needs a new rules level, and is the thing to build when one is opened. |
| The outage is sent ahead too. | none | An earlier put that is still waiting would then commit after it, and put the unit back in service for good. |

The page, the command line and the libraries all set `keep`. Their books try the slots that they were shown first, so they never queue for this. The benchmark sends none by default.

## As built

| | books | queued | declined for a rejection | declined for a broken unit | final, though waiting would give a better choice | rejected, though waiting would give a slot |
|-|-|-|-|-|-|-|
| usual, with `keep` | 10,998 | 0 | 0.85% | 0.49% | 2.3% | 0 |
| usual, without | 10,998 | 2.90% | 0.83% | 0.35% | 7.7% | 1 |
| bad day behind 4,000 writes, with `keep` | 18,015 | 0 | 2.48% | 0.06% | 0.1% | 0 |
| the same, without | 18,015 | 0.39% | 2.46% | 0.09% | 2.6% | 1 |

None got a unit that its camp had out of service. On a bad day nearly all the declines are searches that found nothing, and one of 443 gained by its wait. We kept that case, because a waiting move or cancel can bring any unit within reach, and the hint can't say where.

These are whole returns on `geo`, with one urgent book a second and no `keep`, on twelve cores of a busy machine. The usual mix had a backlog of 200,000, and the bad day one of 60,000.

| | release | books | queued | declined | the slowest, s | the slowest that did not wait |
|-|-|-|-|-|-|-|
| usual, seed 21 | 0.3.1 | 12 | 2 | 2 | 10.1 | 2.0 |
| | now | 14 | 0 | 1 | **4.0** | 2.1 |
| usual, seed 22 | 0.3.1 | 18 | 1 | 3 | 10.8 | 1.8 |
| | now | 14 | 0 | 0 | 2.4 | 2.4 |
| bad day | 0.3.1 | 12 | 4 | 3 | 10.9 | 1.9 |
| | now | 12 | 0 | 2 | **7.2** | 2.2 |

The slowest that doesn't wait is the one made as the link returns, which takes about 2 s to open.

## What went, and what stayed

The camp no longer decides a book a second and a third time to see whether it would fare worse ahead. The overlay no longer notes the slots that tentative writes vacate. The summary's excepted bookings and places are gone, and so are exact marks.

**One thing went that was needed.** Those notes also kept an urgent book behind a waiting book whose time a later edit had given back. Say that a crew books 8 to 20 in a dark camp and then releases from 12, and another crew urgently books 13 to 18. The view has that time free, but the first book still asks for it, and now came second. It lost its cover in seven ways of seven that we tried, and twice its unit too. Our figures above counted only what the urgent book gets.
The index now has the slots of covered writes, and an urgent write that overlaps one queues. Without a cover the first book still loses the clash, and its crew is told. It then gets a fallback, or with `keep` or worked time is revived by its edit. Otherwise it has no unit. To spare it too would make more urgent books wait, and we have not measured how many.

We had hoped to delete the index of the backlog too. But an urgent edit must not pass a waiting write that names its booking, and to read 200,000 writes for that [held every request up](bugs/an-urgent-write-held-every-request-up.md). The index is also what lets a book go without a view.

The hint keeps the layout of the old summary, so each release reads the other's. A primary of release 0.3.1 declines more, as it always did.
