# Where an urgent write waits

**Decision.** We changed no rule, and the target of 3 s for every urgent write is missed. On `geo` the link is not the cause. A write whose express copy is [declined](declining-an-express-copy.md) waits for its backlog, and so does one that is `queued`.
`settle` now reports the declined ones apart, as well as in `urgent_final_s`.

**Figure.** On emulated `geo`, express copies that were decided took 0.7 to 1.1 s, and 2.2 for the one that was made as the link returned. All the others were final at the same moment, when the backlog ended.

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
| A finer hint, or asking the camp after a decline | Not built, since exact knowledge would still decline over half of them. The usual backlog changes 2,774 resources, and 89% of new books name one of those. It also amends or cancels 46% of its own books. |
| Behind a long backlog, decline only a copy that would be rejected (3d1914ec) | Its one run was stopped for [another reason](quic.md#whole-returns). It would have spared all three declines above. It gives a fallback where the camp's waiting cancel would have freed the first choice. That changes an answer for speed, so it lost. |
| Send ahead the writes that it depends on | Not built. It is the only way that keeps the answers, and would also serve the `queued` third. But a cancel needs its book to go first, and that book would then win clashes out of turn. |
| Streams with priorities | Not built. They could save only the link's queue, of about 0.3 s, and the standby link passes part of that already. |
