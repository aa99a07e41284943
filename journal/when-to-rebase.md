# When to rebase

**Decision.** A replica with a long tail rests between rebases.
While it catches up, the rest grows with the writes to replay and shrinks with the writes that have become final, and [one bound](#one-bound-on-the-age-of-a-view) holds over every wait (`replica/rebase`).

**Figure.** On the first core, a return on `thin` went from 347 s to 220, and each write was run 2.7 times instead of 9.2.

**We would undo** it if a rebase became so cheap that it could follow every block.

**What is gone.** The rest by cost over gain: [a return is now waited out](a-return-without-a-rebase.md).

## What a rebase costs

A replica with a long tail shows new commits only when it [rebases](replay.md), which runs every tentative write again: a second of CPU for 200,000.
Too often, and a returning camp spends its CPU on views that are out of date at once. Too seldom, and crews are shown as tentative what was settled minutes ago.

## The problem

`settle --size small --history 300000 --returning-link thin --seed 87` went from 209 s to 338. In another run's timeline the camp showed nothing new between 138 and 347 s,
though the link brings the backlog's last commit after about 215. Two rules, each added for a good link, had met. A replica that was catching up rested for a minute between rebases. And the rest began anew whenever
the tail lost a quarter, since the head would then "be shown sooner without a replay". After the backlog the camp's newer writes drained slowly, but each quarter of them in under a minute.

## Options

| | the last result is hidden for | writes replayed | |
|-|-|-|-|
| the old rules | over two minutes | | measured, below |
| rebase when all that was tentative at the return has committed | | | only weighed: exact for the last write, but earlier results wait, and a link that flickers uses the mark up |
| no long rest once any write has settled | | | only weighed: on `thin`, or in a mass return, an eighth of a core for as long as it lasts |
| rest by cost over gain; wait while a quarter goes quickly | 0.3 s | 912,000 | a slow machine replays 171,000 just as its backlog begins to commit |
| **the same, with an eighth** | 0.6 s | 630,000 | a slow machine replays none |

The figures of the last two rows are reckoned, by the model in `replica/rebase_test.go`, for a backlog whose commits begin after 170 s and come at 5,000 a second.

A view built while catching up is good only for the results that it makes final. So the usual rest is stretched by the writes to replay, over the writes that have settled, up to the same minute.
Nothing has settled during the download of what was missed, so that costs what it did. And a shrinking tail now holds a rebase off only for as long as the usual rest.

## What the first run then showed

It settled in 219 s, but one laptop ran each write 8.5 times. We had taken that for the price of the new rule; the old one's run had 9.2. Both timelines had bursts of rebases a second apart.

A reader whose token is ahead of the view forces an early rebase. That wish was also noted while a rebase was under way, and outlived it, so a second followed that nobody needed. It was noted, too, for a write
or commit that had not arrived. Either put the replica at another commit than its camp's, and its clients then forced rebases wherever else they went.
Now a reader asks only for what the log holds, and asks again if the new view fails it.

| single runs on a busy machine | `settle_s` | `link_floor_s` | `redo_per_write` |
|-|-|-|-|
| `ba85edf` | 347 | 343 | 9.2 |
| rest by cost over gain | 219 | 216 | 8.5 |
| and no needless wishes | 220 | 217 | 2.7 |

The floor counts what was sent until the camp settled, so it hid the fault: the link was always full. The camp is no sooner up to date than before. `quiet_s` is now 82 s and not 18,
because writes stop earlier, with half a million commits still to fetch.

The same run at `ae0db0e` gave 220 s again, and a redo of 3.8. Two alternating pairs of `--thrash --history 100000 --missed 250000`, on a machine that was nearly full, gave a redo of 5.0 and 6.9 before these changes
and 4.0 and 3.0 after, and replay took 0.28 and 0.14 cores before and 0.17 and 0.09 after. Their latencies followed the machine's load, and say nothing.

## One bound on the age of a view

A view shows a commit within a minute of the log's having it, whatever the reason to wait. A hub aims at 55 s, so that its camp can follow it. [The bug](bugs/a-views-age-had-no-bound.md) says how the waits had escaped the old bound.

The first fix only began a rebase at that age. That was not enough for a camp server with 200,000 waiting writes and a fourteenth of a processor, since its replay took over 40 s.
So the replays count too: the last by the clock, and the next by estimate. They count for at most half of the minute, or such a replica would do little but replay. The bound therefore holds while a replay takes up to 15 s.

| single runs, at a load of 30 to 60 on 32 cores | the starved camp showed the commit after |
|-|-|
| 0.4.0 | over 95 s; with 150,000 writes, only when the backlog had ended |
| a rebase begins at the bound | over 95 s, twice |
| it begins early by what it will take | just under 90 s, of which the wait was about 25 |

A camp whose tail has grown by an eighth since its last rebase waits 16 times the cost of a replay, and at least 2 s, where it waited 256 times. One that made 1,000 bookings a second showed a commit after 1 s, and not 56.

**Cost.** Such a camp spends a sixteenth of a core on replay while its log lags. On a crowded machine a return that takes over 25 s may now replay its backlog once more. We have not measured a mass return with this.
We weighed a bound of 15 s. Every camp of a mass return would then replay its backlog while the processors are the limit, for a view that is out of date at once.
