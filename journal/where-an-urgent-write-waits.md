# Where an urgent write waits

[A later rule](urgent-books-take-what-is-free.md) has replaced this one, and waits far less.

**Decision.** Behind a long backlog, an express copy has [a summary](#a-summary-of-a-long-backlog) of what that may free, and is [declined](declining-an-express-copy.md) only if waiting might help it.
The target of 3 s for every urgent write is still missed. On `geo` the link is not the cause. A write whose express copy is declined waits for its backlog, and so does one that is `queued`.
`settle` now reports the declined ones apart, as well as in `urgent_final_s`.

**Figure.** Of the urgent books that don't queue, 6% are declined, where it was 17%. On emulated `geo`, express copies that were decided took 0.7 to 1.1 s, and 2.2 for the one that was made as the link returned. All the others were final at the same moment, when the backlog ended.

**We would undo it** if crews would rather have a fallback at once than their first choice some seconds later.

## The trace

This is one run of `settle --size small --history 100000 --missed 500000 --backlog 150000 --laptops 2 --camps 2`, on a busy machine, with a line printed for each decline.

| made at, s | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|-|-|-|-|-|-|-|-|-|-|
| took | 2.2 | 8.3 | 7.3 | 0.8 | 0.7 | 1.1 | 3.3 | 2.3 | 1.3 |
| | | queued | declined | | | | declined | declined | |

In whole runs 8 of 19 were declined, and 45 of 74 with `--mix bad-day`. We had expected a queue in the link or a late receipt.

All three declined copies would have been booked, on a fallback. One met a booking of its own camp's backlog. Two had their first choice taken, and their search found another tender than the one that they were shown.
No hint had marks, since a backlog with more than 128 "may free anything".

With real packets and [QUIC](quic.md#whole-returns), in one run each:

| | `urgent_final_s` | declined | the worst of the rest | the worst that was `queued` |
|-|-|-|-|-|
| `geo` | 9.3 | 1 of 12 | 2.1 | 11.3 |
| 1% loss, with half the data | 6.6 | 3 of 9 | 1.9 | 8.6 |
| `thin`, where the target is 6 | 8.4 | 1 of 23 | **8.4** | 14.3 |

On `thin` the median was 1.9 s. We take the 8.4 for the link's opening, which had no rate to remember and guessed five times too much. Bare, a remembered rate brings the slowest message there from 6 s to under 2.

Since a long round trip now opens at a thin link's rate, that has gone. These are single runs with 200,000 writes and two replicas in the camp.

| | `urgent_final_s` | declined | the worst of the rest |
|-|-|-|-|
| `geo`, real packets | 7.6 | 3 of 9 | 1.7 |
| that at 1% loss | 8.5 | 3 of 10 | 2.0 |
| `thin` | 40.3 | 12 of 170 | 4.7 |

## What waiting is worth

`BenchmarkWaitingForTheBacklog`, at 0ecc816e, decides 11,000 fresh books at ten points of a returning backlog, and again at its end. It doesn't set apart those that would be `queued`.

| | of all |
|-|-|
| It gets its first choice, or what it was shown, at once | 77.0% |
| It waits, and then gets the same | 10.3% |
| It waits, and gets other slots of the same rank | 9.7% |
| It waits, and gets an earlier choice or what it was shown, or is no longer rejected | 2.7% |
| It waits, and fares worse | 0.3% |

So one urgent book in eight has an answer that depends on writes which have yet to cross. Even a primary that knew the whole backlog's effect would hold one of nine such books back in seven returns of ten.
No rule that keeps the answers can promise 3 s to all.

## The options

| | |
|-|-|
| A finer hint, or asking the camp after a decline | Not built at first, since we thought that exact knowledge would still decline over half of them. The usual backlog changes 2,774 resources, and 89% of new books name one of those. It also amends or cancels 46% of its own books. |
| Behind a long backlog, decline only a copy that would be rejected (3d1914ec) | Its one run was stopped for [another reason](quic.md#whole-returns). It would have spared all three declines above. It gives a fallback where the camp's waiting cancel would have freed the first choice. That changes an answer for speed, so it lost. |
| Send ahead the writes that it depends on | Not built. It is the only way that keeps the answers, and would also serve the `queued` third. But a cancel needs its book to go first, and that book would then win clashes out of turn. |
| Streams with priorities | Not built. They could save only the link's queue, of about 0.3 s, and the standby link passes part of that already. |

## A summary of a long backlog

We had counted another unit of the same rank as a reason to wait. But an express copy wins any clash with its backlog, so it may get another unit behind a short one too.

A hint that would have more than 128 marks now marks whole clients (`booking/passed_summary.go`, 7c969adb). It excepts the bookings that the camp has seen in the way and no waiting write names, and says where the backlog moves the wanted unit. The whole hint takes about 150 bytes.
The primary still declines if a search has found nothing, a unit is out of service, or a hold is on a slot.

These are shares of 9,145 urgent books, decided offline at ten points of a backlog of 200,000 after a million missed commits. Another 1,853 queued.

| the primary declines | declined | not, though waiting would give a better choice | not, and waiting would give another unit |
|-|-|-|-|
| every copy that loses a slot, as before | 20.3% | 0 | 0 |
| with exact marks, or if the wanted unit is moved at all | 9.4% | 0 | 1.4% |
| that, with a summary | 10.2% | 0 | 1.3% |
| **with a summary, or if the unit found is out of reach of the new place** | 6.7% | 0 | 4.6% |
| with a summary, whatever is moved | 3.8% | 0.01% | 7.5% |
| that, without the excepted bookings | 5.9% | 0.01% | 6.7% |

The last two could send a unit to the fire that the wanted one has left. The table counts refusals that stand, which are never declined. The code as built gives these counts, and no book in them lost a better choice.

| | books | declined before | now | of those, gained by waiting |
|-|-|-|-|-|
| usual | 9,145 | 1,540 | 558 | 86 |
| only UUIDs, at a fifth of the size | 10,377 | 770 | **770** | 55 |
| a bad day with one full day, behind 20,000 writes | 16,643 | 11,237 | **9,786** | 30 |

So at 6%, four returns in ten still have a declined book among nine. With seed 31 on a quiet machine, the slowest took 8.5 to 9.0 s in all three runs, with the summary and without it. Ids without a client are all one group, and on a full day most searches find nothing. To ask the camp about the very bookings in the way would mend the first, for a round trip more.

In some runs with seed 11, books that were not counted as declined took 3.7 to 4.4 s. We could not reproduce that: in two runs with `--quick --rate 1000` on a busy machine, the slowest took 0.95 and 2.3 s.
