# Applying a flood in runs

**Decision.** A camp server or a laptop that has had eight whole segments in a row, and then has to wait for a message, waits 40 ms in all (`node/gather.go`). The segments collect in the connection meanwhile. A replica that doesn't have to wait never pauses, and nor does a voter.

**Figure.** At a satellite's pace, runs of 16 segments cost 23% less processor time than single ones. A message in a flood comes up to 40 ms later at each hop.

In real returns a laptop took [about a tenth more](one-scheduler.md#what-we-left) without it.

**We would undo** it if those 40 ms mattered, as they might for a camp on a fibre that follows tens of thousands of commits a second.

## The problem

Applying took 2.15 µs a commit at a real returning laptop, and about 1.6 in `BenchmarkFollow`. The link brings a segment every 3 ms, and it takes about 1. So the laptop woke for each, on any core, after other programs had used the caches.

## The trials

We gave the benchmark a pause of 3 ms a segment, taken every so many segments, with four processors. These are processor-seconds for a million commits, in one run each, side by side, at a load of 110 on 32 cores.

| segments in a run | laptop | server |
|-|-|-|
| 1 | 2.83 | 5.58 |
| 4 | 2.43 | 5.00 |
| 16 | 2.16 | 4.36 |

We then switched it on at two of six returning camps in one run of `bench settle`. Over the same million commits their laptops took 3.75 s against 3.89, and their servers 6.45 against 6.65. That is within the spread among camps.
The machine was so full that the million took 19 s, so we suppose that replicas seldom waited. **Expect the gain where the link sets the pace, and little where processors do.**

A queue of decoded segments would do the same, but each takes about 250 KB. The socket holds them at 15 KB each.
