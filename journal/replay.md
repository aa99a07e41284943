# Replay everything, or only what was touched

**Decision.** A commit makes the whole tentative view stale, and the view is built again when somebody looks; see [one overlay](four-rules.md#one-overlay). At first that ran every tentative write again. Since [precedents](precedents.md), a short tail runs only those whose inputs have changed.
This entry is about the *layer*, which ran only the writes that a commit had touched.

**Figure.** In a connected camp the layer ran each write 1.08 times instead of 21.2, for some 1,200 lines of code. On a tail of 200,000 writes it lost to running everything.

**We would undo** the layer's removal if laptops' CPU came to matter more than being able to add an operation easily.

**What is gone.** The layer is gone. Commit 3a356a2 is the last that has it.

## The problem

Every commit lands ahead of the tentative writes, so their results may change. The first version
undid a short tail at each block and ran all of it again when somebody looked. A connected camp has
700 ms of writes in its tail and gets 30 blocks a second, so it ran each write about 20 times; the
target is 3. A long tail was pinned to a fork and rebuilt after a rest of seven times its cost, so
under thrash its readers saw commits over 10 s late.

## What we built

- **Full replay**, as above: commit `bcd8347`.
- **Touched only**, for tails of any length: commit `e115647`. The tentative writes lie in a
  multi-version layer over the committed state. Each records what it read: the id and the target, a
  window found free, one minute of the hold that blocked it, whether a resource was in service, and
  for a search its anchor and the sphere out to what it found. A change touches the readers between
  its position and the next version, and those run again in order. A commit that goes as foreseen
  touches nothing. In a flood, or when redoing has used up an allowance, the layer is pinned and
  rebuilt like the old view.
- **Both**, which we kept: `1cd3067`. The layer up to 16,384 writes, full replay beyond.

## Measurements

`go test ./internal/bayou -run - -bench . -benchtime 1x`: one log in one process, over 2 million
bookings, with the lab's traffic. Medians of three runs, the worst in brackets. All nine ran side by
side on a busy machine, and the times are wall time. "Core" includes checking and applying the
commits. "Stale" is the longest that a commit waited to be shown. "Redo" is executions per write;
where a case starts with a tail, it leaves out that tail's first run. The tails are the busiest
camp's. A middling camp's ranked the designs the same way.

| Connected: 1,500 writes/s, a look at each | full replay | touched only | both |
|-|-|-|-|
| redo | 21.2 | 1.08 | 1.08 |
| core, % | 18.3 (20.0) | 3.5 (3.7) | 3.7 (3.7) |
| look p99, ms | 7.6 (7.9) | 0.6 (0.6) | 0.6 (0.7) |
| longest pause, ms | 16 (18) | 8 (8) | 4 (4) |

| 3,000 commits/s for 60 s, ahead of 10,000 | full replay | touched only | both |
|-|-|-|-|
| redo | 78 | 7.2 | 7.2 |
| core, % | 13.7 (13.7) | 9.2 (9.8) | 8.8 (9.2) |
| stale, ms | 1,170 (1,170) | 5 (7) | 5 (9) |
| look p99, ms | 3.9 (4.0) | 9.3 (9.6) | 8.4 (8.8) |
| the view's heap, MB | 21 | 9 | 9 |

| The same ahead of 200,000 | full replay | touched only | both |
|-|-|-|-|
| redo | 5.0 | 1.5 (1.7) | 5.0 |
| core, % | 12.2 (12.5) | 15.7 (19.8) | 11.5 (11.8) |
| stale, s | 13.4 (13.5) | 35 (35) | 12.9 (13.3) |
| look p99, ms | 4.0 (4.0) | 38 (82) | 3.7 (3.7) |
| longest pause, ms | 37 (63) | 71 (75) | 23 (53) |
| first build, s | 1.35 (1.38) | 2.35 (2.37) | 1.38 (1.43) |
| the view's heap, MB | 73 | 140 | 73 |

| A million commits in 7 s, ahead of 200,000 | full replay | touched only | both |
|-|-|-|-|
| redo | 1.0 | 1.0 | 1.0 |
| busy, s | 4.5 (4.6) | 7.0 (7.1) | 3.7 (3.8) |
| stale, s | 12.0 (12.7) | 20.9 (21.2) | 11.5 (11.7) |
| longest pause, ms | 25 (42) | 88 (95) | 18 (24) |

On a long tail "both" runs the same code as full replay, so their differences are noise. While a
pinned view is rebuilt there are two of them in the heap.

## Why the layer loses on a long tail

We expected commits from other camps to touch few writes. They don't. In this traffic three requests
in ten want a resource at another camp's fire, and one write in twenty moves a resource, which
reorders the searches round it. A changed result frees one slot and takes another, and so touches
more writes. The low redo in the third table only shows that the layer soon gave up and was pinned.

With the allowance switched off (one run of 20 s for each camp), the busiest camp ran 17,000 writes
again each second, at 60 µs each, and used 98% of a core. One block set off 7,005 runs, which took
370 ms, and nobody can read the layer meanwhile. The middling camp used 68%. Scattered runs miss
every cache, and about a third of the layer's time went on moving the spatial index to each run's
position. But merely applying the commits and finding what they touched took 14 to 15% of a core,
so tuning the runs would not have met the target of 15%. Full replay gets through as many writes a
second at 7 µs each, and readers keep their view while it does.

## The choice

The layer serves short tails, where it is a fifth of the cost and shows commits at once. The limit
has room for a backlog passing through a voter; we did not search for the exact crossing point. A
short tail is also pinned if its writes are costly, or if redoing them overdraws the allowance.
Pinned views and the primary use plain Execute, which also gives the property tests an algorithm to
compare with. Both paths share one set of rules (`booking/judge.go`).
The price is some 1,200 lines of code.

**Not solved:** readers of a 200,000-write tail under thrash see commits up to 13 s late, and each
rebuild runs every write once more, so redo grows for as long as the thrash lasts.

## One trap

A write that runs out of `WorkMax` is rejected, and a search's work counts resources at the same
latitude that are far outside its sphere. So a write is taken to depend on every resource of the
kind if the widest possible sweeps could use up its budget. A test moves far resources into the band
until the verdict turns, and compares with plain execution on the way.
Most moves [no longer touch a search](starved-camps.md#a-search-passes-over-what-is-held).

## A camp must rebase in step

In one process the pinned view looked fine. On a real cluster `bench settle --thrash` gave an
acknowledgement p99 of 1,190 ms and 26% of a core. Each replica rebased on its own timer, so each showed
a different commit. One write in a hundred is sent again at another replica; that client then carried a
token that its own replica's view was behind, waited, and forced an early rebase.

Now (330d819) a camp's hub names the commit at which it rebases, and its laptops rebase at the same one. And an
acknowledgement no longer waits for a rebase: it says `pending`. The same run then gave 37 ms and
12.4% (one run each, on a busy machine).
