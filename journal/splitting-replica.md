# Splitting package replica

**Decision.** Each part of a replica that can own its state behind a small interface has a package: `holds`, `clock`, `census`, `rebase`, `flush` and `highwater`. They share `link`, `local` and `notes`. The database, the service, the voter, recovery and the reports stay together in `replica`, whose comment maps its files.

**Figure.** `replica` itself went from 13,755 lines in 80 files to 10,543 in 61. With its sub-packages it grew from 14,002 to 14,667, of which about 600 are the split's: imports, comments, accessors and wiring. The simulation's hashes did not change.

**We would undo** a move if its `Host` or its exported methods kept growing. `holds` is nearest to that, with 21 methods, and 8 that it asks of the replica.

## The problem

A review found one package with the clocks, holds, the census, recovery and the answering of clients. By a count of `db.`, 61 of its files reached into the database. A newcomer could not say where a change belonged, and the compiler guarded no part's state.

## What moved

Lines are without tests, from 7dbed3d3 to f58fcbe6.

| package | lines | it owns | it was |
|-|-|-|-|
| `holds` | 1,511 | the keeper's book, and what voters have heard of servers | `steward`, `keeper*`, `standdown`, `reliance`, `presence` |
| `clock` | 862 | what each link has told of the time, and the known errors | `clock*`, `median`, `moment`, `touch` |
| `census` | 862 | the lists of replicas, lone replicas and sites | `census`, `lone`, `contacts`, `clones` |
| `flush` | 158 | how far each store is synced, and the free space | fields of the database |
| `highwater` | 155 | the folder's mark | `mark` |
| `rebase` | 120 | the times of past rebases | half of `rebaser` |
| `notes`, `link`, `local` | 209 | nothing; the others share them | |

Taking the flusher and the free space out of the database did the most for the rest. `db.flush.tail.want(r.Tail.SyncPoint())` and its like stood in 15 files, and is now `disk.Tail.Sync()`. Still, 50 files name the database, 795 times in place of 937. Most of those only read its log, its view or its head.

We compared the hashes of 16 simulated runs before and after each group of moves: two seeds each of plain, holds, a thief with holds, rebuilds, trucks, offices, seasons with owners, and receipts with plans. All four comparisons were equal.

## How a part sees the links

Each of the three large parts keeps something for every link, and walks the links.

| option | |
|-|-|
| Export `replica.Link`'s fields from a package below | Every part could then write every other's state. |
| A map from link to state in each part | Each needs a hook for the end of a link, and a missed one leaks. |
| Iterators (`iter.Seq`) over the replica's lists | We wrote this first. The census takes thousands of links in turns by index, which an iterator can't give. |
| **Each part's own type around a shared `link.Link`, and a `link.List` of two functions** | The state lies in the replica's link and ends with it, but only its part can touch it. |

## What stayed, and why

- **The service** (2,300 lines) uses 17 fields and methods of the database, three of the start-up, and the voter's admission. Its interface to the rest would be as wide as its code. It could follow once the database is a package.
- **The database** has the log and its view, which nearly every file reads. A package would have exported both, and some 30 methods, and hidden little.
- **Recovery** (`dispute`, `salvage`, `damage`, `disowned`, `succession`, `stranded`, `startup`) is no part with a state of its own. It sets links aside, asks the commit group and starts the replica again. Only the mark and the watch for clones came loose.
- **Reports** read every part by design. Each new package now words its own alarm or explanation.
- **Membership and the roster** are read by the voter, the links and the holds on every step.
- **Most tests.** They play the peers of a whole replica, or run a network of several, and that rig reaches into the database. They stay in `replica` under the part's name, such as `holds_*_test.go`. Those that read a part's fields now look at what it sends or saves. Only the tests of the mark, the schedule, the census's turns and a voter's news of servers moved.

One trap remains: `local.Env` copies `Config`'s clocks and generator, so a test that swaps one in a running replica must swap both. Seven tests of urgent writes failed until the rig did.

## The field's words

| was | is |
|-|-|
| papers; hearsay | credentials; a secondhand write, since *relay* has other meanings |
| `store.Mark`; `wire.Mark`; `FolderMark` | `store.SyncPoint`; `wire.ProofPart`; `highwater.Mark` |
| steward | `holds.Manager` |
| sketch | scratch overlay |
| `wire.Want` | `wire.RangeRequest` |
| teller; leap | virtual voter; jump of the term |

*Keeper*, *line*, *ticket*, *receipt*, *base*, *claim* and a change's *mark* stay, since the API or the specification shows them. No name on disk or on the wire changed. Earlier entries of this journal keep the old words.

## What the review would have deleted

`deadcode` finds nothing in `replica`, `store`, `trust`, `node` or `commit`. `duplicates` finds only lists of imports and constants there, and two getters.

The hand-written Ed25519 check went in 175126ff. No link is made with 0.3.0. What still names it reads its stored data and carried files, or heeds a voter of 0.3.1 that has heard such a site before a forced election. [Level 3 is still decided](level-5.md#why-level-3-is-still-decided).

We built f58fcbe6 with and without the scratch overlay and the gathering of a flood, and ran the two in turns. The machine had 32 cores at a load of 66 to 135.

| `bench ceiling --size small --history 20000 --rate 15000 --steps 1` | with | without |
|-|-|-|
| Median time to a final result, ms | 101, 109, 102 | 117, 158, 173 |
| Its p99, ms | 153, 164, 181 | 216, 378, 335 |
| Cores of the busiest voter | 1.24, 1.27, 1.30 | 1.25, 1.29, 1.22 |

A first run with it, just before these and at a load of 140, had a median of 398 ms and a p99 of 1,303. We had expected processor time to tell, and it doesn't. **The scratch overlay stays** for its latency: without it two runs of three miss the benchmark's 250 ms.

| `bench settle --size small --camps 1 --laptops 3 --history 20000 --missed 400000 --backlog 5000 --quick --rate 100` | with | without |
|-|-|-|
| A laptop's processor seconds for a million commits | 5.44, 4.98, 5.49 | 5.10, 5.49, 6.37 |
| Time to settle, s | 5.6, 5.0, 5.0 | 5.3, 5.1, 11.0 |

We did not trace the 11 s. **The gathering stays, narrowly.** These three pairs prove nothing by themselves. With [three earlier ones](one-scheduler.md#what-we-left), a laptop took 9% more without it, and more in four pairs of six. That agrees with [the 23% of a controlled trial](applying-in-runs.md), which a crowded machine hides. It is 41 lines, and should go if a quiet machine shows no gain.

The others stay on their earlier figures, which we did not measure again:

| | lines | what it gains |
|-|-|-|
| [Uploads in ranges](uploads-in-ranges.md) | 662 | Two camps with one backlog send it in 44.7 s of simulated time in place of 78.6, and in half the bytes. |
| [Declining an express copy](declining-an-express-copy.md) | 355 | The [1.3% of urgent books](urgent-books-take-what-is-free.md) that would be rejected or get a broken unit wait for their backlog, or 4.1% without `keep`. To delete it changes results. |
| [Four TCP connections](pacing.md) | about 400 | With the pacing that came with them, `settle` took 23.4 s in place of 33 at 1% loss. They matter only where UDP is blocked. |

## A second reading of the tests

**The split lost two tests and loosened two.** All four are mended, and none hid a fault in the product.

Of 2,456 tests and fuzzers at 7dbed3d3, 28 names were gone at bd23b99a. For 25 only words changed. `LoneReplicasNeedEveryVoterUpgraded` was replaced with its rule, in 54756280. But a3c175a8 dropped `ANewPrimaryPutsASilentCampsHoldInForceBeforeAllElse` and `ANewPrimaryGoesOnAsSoonAsACampWithAHoldIsHeard`, which ended the file that it moved. The first guards [a covered slot](bugs/a-new-primary-gave-a-covered-slot-away.md). Both are back unchanged. Equal hashes can't show such a loss, so compare the lists of names after a move.

A star marks a test that we saw fail with its guard taken out of the product. The other verdicts come from reading.

| rewritten test | verdict |
|-|-|
| `ACampThatWasBehind…`* | **Looser.** It passed with a server that lends while it is behind, since the word that it read has a guard of its own. It now reads the loan that a named laptop is sent. |
| `ReplicaWithTooManyStreams…`* | **Looser.** Its call had come to stand behind three conditions, and nothing showed that the list was sent. It now demands the list. |
| `NoRelayCanAlter…`* | Stricter: an earlier run's answer is wrong only in its stream. A false empty answer leaves the book as it was, but then the true one is refused. |
| `ACampThatIsHeard…`* | Stricter: the hold must be in force, and not only due. |
| `NewsThatGoesRound…` | Stricter: due at 30 s, where 288fe943 allowed 36. Other tests cover the switch itself. |
| `AForceWaitsForNoRevokedServer…`* | As strict. |
| `NobodyHereIsBlamed…`, `AWriteThatFollowsNothing…` | As strict. They run below the keepers' level, where a voter is told of the backlog. No level changes what is in that. |
| `ARestoredServerCovers…` | As strict: `Entitled` is true whenever `keeps` is. |
| `NoClientsWriteWaits…`, `AVoterThatRestarts…` | As strict. The first now has the voter make its switch by itself. |

One skip is new: `TheShippedManualHasNoJournalAndNoDeadLink`, on Windows. Three new tests stand for known bugs: `place-1`, `unfilled-5` and `order-9`.
