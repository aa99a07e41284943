# Three properties of a dark camp

**Decision.** Three promises are tested on drawn stories, by judges that use the rules only to play them (`internal/booking/outage_property_test.go`). CI runs 50 seeds of each, and the sweep 2,000 new ones.

1. In one dark camp with no other writer, every answer commits as it was shown.
2. An urgent write differs from the same write in its turn only by a plain clash.
3. No unit passes a duty limit, but by an override, or by a cover or begun work of which its camp could not have known.

**Figure.** They found six bugs that testers had not, all mended now. Each then passed 2,000 new seeds, with the allowances below.

They play the rules and the tables in one process, with no replica, link or disk. So they say nothing of a view that is being replayed, or of tickets and retries.

## The stories

A story has two to five units and three authors. Its writes are books, amends, releases and cancels, with and without `keep`, with fallbacks, searches, requests, diverts and overrides. Others are plans with conditions, puts, moves, outages, incidents, holds and limits.
It is drawn without a look at any state. So it can be played twice, and a failed one is shrunk by leaving lines out, mostly to under six. That made each failure a minute's reading.

## What they found

| | property | rate |
|-|-|-|
| A write without `keep` got hours over a limit, which nobody had been shown, because they had passed by its commit. So did one whose refusal as `past` did not stand. | 3, 1 | 12 of 200 |
| Begun work let a shown slot pass, though an earlier need had taken unshown time on that unit. | 3 | 3 of 20,000 |
| An urgent book was rejected because its first need got a better slot than it was shown. | 2 | 1 of 20,000 |
| [An urgent book passed an outage in past hours.](bugs/an-urgent-book-passed-an-outage-in-past-hours.md) | 2 | 2 of 20,000 |
| [It used hours under a limit that was about to be lifted.](bugs/an-urgent-book-passed-a-limit-that-was-about-to-be-lifted.md) | 2 | 2 of 20,000 |
| [It took a request that was named by an id.](bugs/an-urgent-book-took-a-request-that-was-named-by-an-id.md) | 2 | 1 of 40,000 |

The last bugs came at about one in 20,000 stories, which is one sweep. **So expect the sweep to find more now and then.**

## What the judges allow

Each of these failed a run, and we then judged it to be by design. They make the properties weaker than their one sentence.

1. While bookings are being worked, only writes with `keep` are held to their answers, and nobody edits what the office has booked. A refusal as `past` [doesn't stand](../spec/booking.md#keep), and a story is judged no further once that has shown, or once a write is `pending`.
2. All that follows from an allowed difference is allowed. Besides a clash, these are:
   - A plan with a condition comes out otherwise.
   - A waiting write without `keep` gains by the urgent one. It could then take a third crew's slot.
   - A waiting write has lost to the office. Its camp can't know which fallback that takes, so the urgent one may have used its hours.
   - The urgent write was shown a rejection and gets one, though the office's writes and the backlog would have freed its slot.
   - Its fallback lies in a waiting hold of its own site.
3. Begun work also passes a limit in one site, if an earlier write has departed from its answer, or if a dispatcher has edited a booking that was worked elsewhere. An express copy is judged in its turn, so it may pass a limit until the cancel behind it commits.

## Every run

A seed had one story in the first four rows. It now has 2 for each half of property 1, 10 for property 2 and 4 for property 3.

| seeds | failed: 1, clock still; 1, clock running; 2; 3 | why |
|-|-|-|
| 200 from 0 | 0; 0; 0; 12 | The first bug. The judge then went by the specification, until that was mended. |
| 2,000 from 0 | 0; 5; 0; 1 | The first bug, and a judge that took an express copy out of turn. |
| 20,000 from 2,000, with writes at the office | 0; not run; 12; 45 | The third bug. The rest that we read were the allowances above, or the first two bugs. |
| the same, with those allowances | not run; not run; 1; 9 | The first three bugs, and late edits. |
| 2,000 from 100,000, denser and with the strict judge | 0; 0; 7; 316 | The mends had not landed. The fourth bug, and rejections that were shown. |
| the same, with the first three mends | not run; not run; 2; 0 | The fourth bug. |
| 2,000 from 200,000, with plans that trade | 0; 0; 3; 0 | The fifth bug twice, and a write that gained. |
| 4,000 from 300,000 and 310,000 | not run; not run; 3; 0 of 2,000 | The sixth bug, and the site's own hold twice. |
| 4,000 from 400,000 and 410,000 | not run; not run; 0; not run | |
| 2,000 from 500,000 | 0; 0; 0; 0 | |
| 2,000 from 600,000, with `if_versions` and `if_unfilled` | 0; 0; 0; 0 | A tester had found first that an urgent edit passed such checks, since the stories lacked them. |

## Can they fail?

We took five earlier mends out in turn. With the first stories, four failed 1 to 3 of 1,000 seeds, and the fifth none. So a seed now has several stories, most with fewer units and hours, and some plans are drawn to trade a unit.

| without | seeds that fail, of 500 |
|-|-|
| any declining | 25 |
| guarded time | 13, and 1 of property 3 |
| the check of a plan's limits once all steps have run | 0, and 8 with plans that trade |
| queueing for a request's number | 2 |
| queueing behind a `put_limit` | 1 |

CI's 50 seeds would miss most of these. The stories in `urgent_harm_test.go` and `duty_test.go` guard them there.
