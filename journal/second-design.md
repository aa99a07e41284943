# The second design: what it gained, and what it cost

**Decision.** The core was rebuilt between 3a356a2 and release 0.1.0. A replica is now a few parts behind one `Step`, a commit is its [result](log-of-results.md),
and [four rules](four-rules.md) have replaced some fifteen mechanisms.

**Figure.** `Replica` went from 205 methods to 27, and now has 31. The core's largest type outside the commit group [now has 70](#after-the-features-of-020). `settle --size small` went from 9.41 s to 9.87, where a tenth was allowed. The core did not get shorter, and has since grown to 35,900 lines.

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

## After the features of 0.2.0

Holds, changes, receipts, pacing and seasons came after the table above. This one counts all three commits in the same way, so some figures differ from that one, and most of all the first core's messages.
A kind of message is a type that implements `wire.Message`. A named duration is a constant of the core that is written with a unit of `time`.

| | 3a356a2 | 0.1.0 (dd8a116) | 54db02a | hoped for |
|-|-|-|-|-|
| lines of the core | 25,598 | 27,756 | 35,922 | 19,000 |
| methods of `Replica` | 205 | 27 | 31 | 40 |
| `bayou.Log` | 92 | 40 | 59 | 40 |
| `bayou.View` | | 34 | 50 | 40 |
| `state.view` | | 25 | 70 | 40 |
| `replica.Service` | | 29 | 44 | 40 |
| `node.shell` | 56 | 39 | 41 | 40 |
| `column.model` | 51 | 65 | 43 | 40 |
| `api.Server` | 51 | 64 | 19 | 40 |
| the commit group's `Group` | 81 | 91 | 91 | as it was |
| kinds of message | 15 | 12 | 15 | 9 |
| named durations | 91 | 100 | 117 | |

**We miss on lines, on messages and on the size of types.** Three quarters of the new lines are in `state`, `booking`, `replica` and `peer`. The three new messages are `Ask`, `Receipts` and `Part`.
The table also corrects the one above: 0.1.0 did have types with more than 39 methods, in `api` and `wire/column`.

Two types held several parts, and have been split.

- **`api.Server`** had reached 75 methods. It now routes, answers and moves files. A gate, a reader, a writer, a streamer, the sign-ins and the operator have the other routes, each with its own state. The OpenAPI document is the same, byte for byte.
- **`column.model`** had reached 78. What only writes have is now in a `writeModel`, what only entries have is in an `entryModel`, and a sheet packs itself. The 21,253 frames that the package's tests carry over a link are the same, byte for byte.
  The 43 methods that remain code ids, senders, resources and windows. Both sorts of message learn those together and draw on one limit of memory, so the two new types embed the model.

The others were left large.

- **`state.view`** is the one place where an effect or a query is written for both the tables and the overlay. Of its methods, those of notices, holds and service windows could be types of their own. But they change the same rows, sum and undo steps as a booking does, so each would need the whole view.
- **`bayou.Log`** already keeps its tail, parked writes and receipts in types of their own. Most of its methods need two of those at once, or one and the head. The seven that keep a `Peer` up to date could move there, but would then read the log's insides, and it would still have 52.
- **`bayou.View`** has one job, which is to choose what is replayed and when. Ten methods for receipts took it over the line. They would be the first to split off, but receipts are steps of the same replay, so we saw no state that they could own.
- **`replica.Service`**, **`node.shell`** and **`client.Client`** (44) are just over. The first and the last have about one method for each thing that a client can ask.
- **In the lab**, `history.checker` has 80, `sim.world` 71, `sim.process` 69, `bench.harness` 58 and `model.Model` 48. The checker does hold parts, such as sessions, streams and owners, and should be split next. We did not want to rearrange the judge while it was judging a release.
