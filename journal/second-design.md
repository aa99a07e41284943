# The second design: what it gained, and what it cost

**Decision.** The core was rebuilt between 3a356a2 and release 0.1.0. A replica is now a few parts behind one `Step`, a commit is its [result](log-of-results.md),
and [four rules](four-rules.md) have replaced some fifteen mechanisms.

**Figure.** The largest type went from 205 methods to 39, outside the commit group. `settle --size small` went from 9.41 s to 9.87, where a tenth was allowed. The core did not get shorter.

**We would undo** a single rule if a measurement showed that it fails crews. We would not go back to one object.

## The problem

The first version met its targets by giving each a mechanism of its own. `Replica` had 112 fields, which any of its 42 files could assign. One new operation touched 23 files.
The real shell and the simulation each had their own copy of the logic for syncing, replaying and proposing, so the simulation did not test that logic.

## Before and after

The core is the packages from `node` down, without tests.

| | 3a356a2 | 0.1.0 | hoped for |
|-|-|-|-|
| lines | 25,598 | 27,700 | 19,000 |
| methods of `Replica` | 205 | 27 | 40 |
| fields of `Replica` | 112 | 17 | |
| the largest other types | `Log` 92, `Layer` 59, `shell` 56 | `Log` 39, `shell` 39, `View` 34 | 40 |
| the commit group's `Group` | 81 | 91 | as it was |
| kinds of message | 22 | 11, and one that is ignored | 9 |
| named durations | 92 | 97 | |
| words in the glossary | about 80 | 21 | 20 |

We missed on lines and on durations. The same round added what did not exist before: three version numbers and the upgrade, the census of replicas, the mark of an old folder,
the removal of lost voters, fences between a session's writes, turns at the primary, the index of free resources and the shelf. We did not count those apart.
But the design's estimate was also wrong about routing. One rule for the upstream still needs a patience for each kind of peer, and dialing kept all its timers.

## Step

We weighed two shapes for the core's outside. One was a method for each event, with effects collected afterwards, as before. The other was one `Step(Input) Output`, with slow work returned as a job whose result is another input.
We built the second. A shell now needs only a loop and a lane for each kind of job (`node/lane.go`, `lab/sim/lane.go`), and the protocol can be tested from transcripts.

A client's call is a function that is given the `Service`. That is less pure than a message for each kind of read, but there are a dozen of those, and each would have needed a type for its question and one for its answer.

## What it cost

Three alternating runs on a quiet machine of 32 cores, `settle --size small --history 200000 --seed 7`. Every run is shown.

| | 3a356a2 | a8156b7, first try | 71876de |
|-|-|-|-|
| `settle_s` | 9.39, 9.41, 9.48 | 12.17, 12.84, 10.82 | 9.87, 9.87, 9.91 |
| bytes a write, up | 9.8 | 11.9, 12.0, 10.3 | 9.9 |
| bytes a write, down | 8.9 | 11.6, 11.7, 9.2 | 8.9 |
| ack p99 in ms | 26, 20, 26 | 136 to 169 | 38, 30, 58 |
| read p99 in ms | 12, 19, 22 | 97 to 103 | 33, 50, 30 |
| final p99 at another camp, in ms | 863, 844, 898 | | 850, 813, 844 |
| `redo_per_write` | 1.1 | 21 to 24 | 21 to 22 |

The first try was a quarter slower, for two reasons that a trace of the messages showed.

- **The camp changed its mind.** It dials several voters at once, and starts sending to the first that connects. Between that voter's `Hello` and its first `Status` the voter seemed to have no way to the primary, so the camp turned to another,
  and two seconds of traffic went twice. A link now counts as new until its `Status` has come.
- **Replay was undercharged.** The rules count their own work, in units meant to be 100 ns. In a process that is applying a flood, a unit really took five to seven times as long, so a "15 ms" replay held the lock for 100 to 200 ms.
  The view now charges the counted work or the time that it took, whichever is more. The primary still goes by the count alone, since results must not depend on a clock.

The half second that remains is the start of the backlog, which used to be sent during the handshake.

**On a machine that is short of CPU the new core is worse.** With all 18 replicas and the load on one VM of 8 cores, `settle_s` was 14 to 30 s against 15 to 21, and the other camps' p99 was 2.6 to 17 s against 2.2 to 5.7.
Three voters on such a VM held 42,000 commits a second against 60,000. A live camp runs each tentative write about 21 times where the layer ran it once. In `surge --size small` a laptop went from 0.11 cores to 0.15.
