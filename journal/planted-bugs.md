# Planted bugs: can the checks fail?

**Decision.** A check that has never failed proves little. So after the core was rebuilt, we planted all the earlier bugs again, or their equivalents, and seven new ones. No plant was committed.

**Figure.** All 28 are caught. So are the 18 that were added for [receipts](#receipts-and-urgent-writes). Of the 28 the simulation catches 26, of which 25 within 300 seeds. It can't see Pebble, and it misses plant 24; each has a test of its own.

**We would do it again** after any change that replaces one of the mechanisms below.

## In the rebuilt core

Each bug went into commit `5a67c5d` by itself, through `go build -overlay`. The simulation ran seeds from 1 until one failed. The unit tests of the changed packages ran at `758e8fd`, as did the seeds marked ¹ and ².
We did not repeat `torture` or the whole of `e2e`. A dash means that the check passed.

| | bug | sim: first seed, and check | a unit test that fails |
|-|-|-|-|
| 1 | acknowledge before the sync | 13, P1 | `node.TestNoAcknowledgementBeforeTheWriteIsSynced` |
| 2 | the tail's job reports, and then flushes | 1, P1 ¹ | the same |
| 3 | a voter's log is reported synced too early | 1, P1 ¹ | `node.TestNoCommitBeforeTheVoteIsSynced` |
| 4 | Pebble doesn't sync | not simulated | `store.TestNoAcknowledgedFlushIsLostInACrash` |
| 5 | publish a commit before the majority has it | 6, P3 | `replica.TestTranscripts` |
| 6 | skip voter recovery | 65, a bad Raft message | `commit.TestRandomFaults` and others |
| 7 | the primary skips the duplicate check | 1, an assertion | `bayou.TestAnyDeliveryOrderEqualsPlainReplay` |
| 8 | ignore the session token | 1, P5 | `replica.TestAReaderForcesOnlyTheRebaseThatItNeeds` and others |
| 8a | ignore only its commit | 2, P5 | the same |
| 8b | ignore only its writes | 1, P5 | `replica.TestWaitingReaderIsWokenByTheEndOfTheReplay` |
| 9 | drop the tail at the end of a segment, in place of a state transfer | 291, P1 | – |
| 10 | skip a rollback | 1, views | `bayou.TestAnyDeliveryOrderEqualsPlainReplay` |
| 11 | fallbacks in map order | 1, P3 | `booking.TestStateAgreesWithModel` |
| 12 | ties in map order | 4, views | `state.TestSearchAgreesWithAScan` |
| 13 | forget a write before its commit is durable | 35, P1 | `replica.TestAWriteLeavesTheSavedTailOnlyOnceItsCommitIsDurable` |
| 14 | reuse the stream after a restart | 1, a name is reused | `bayou.TestOnlyTheNextWriteOfAStreamJoinsTheTail` |
| 15 | offer writes out of stamp order | 61, order | `bayou.TestOffersFollowTheStampsAcrossStreams` |
| 16 | answer Raft before the sync | 52, P3 | `node.TestNoCommitBeforeTheVoteIsSynced` and others |
| 17 | rebase on the old committed vector | 198, P2 | none failed before the run timed out |
| 18 | don't advance the clock on a peer's write | 7, order | `bayou.TestWritesFollowWhatTheySawOnceTheHighestStampHasPassed` |
| 19 | offer writes ahead of parked ones | 80, order | `replica.TestNoWriteGoesAheadOfAParkedOne` and others |
| 20 | a batch leaves before it is on disk | 2, batches ¹ | `replica.TestTranscripts` |
| 21 | a write carries none of its session's positions | 24, last word | –, but `e2e.TestASessionsLastWordStands` fails |
| 22 | the first copy of an unanswered amend is not superseded | 531, last word ² | `booking.TestStateAgreesWithModel` |
| 23 | a request's hash leaves its author out | 2, P3 | `booking.TestHashCoversTheNameAndWhatTheClientSent` |
| 24 | a stream passes over a write that is rolled back just then | none of 1,000 ² | `bayou.TestAChangeIsNotLostWhileItsWriteIsRolledBack`, which is new |
| 25 | the primary takes turns by stream, and not by site | 212, order | `bayou.TestOtherSitesPassACostlyBatchAndItsOwnSiteDoesNot` |
| 26 | an old folder goes unnoticed | 1, P5 | `replica.TestFolderIsOldUntilTheMarkedCommitIsBothSyncedAndShown` |

Plants 1 to 15 are those of the first round, below. Plants 8a, 8b and 16 to 19 come from [the simulation's own round](simulation.md#can-it-fail).

**The simulation missed the three marked ¹ in 300 seeds, and was strengthened.** It holds a job's results back until the sync is over, which hid 2 and 3. It now fails any job that reports before it has written.
It judged only whether a batch ended up half committed, but a small batch travels in one message and is seldom torn, which hid 20. It now fails any batch that another replica holds before the sync is over.

**Plant 24 needs a long replay and a reader between two of its slices.** Only a race with real processes caught it, so it now has a test that does so every time.

**Plants 9, 17, 22 and 25 hang on few seeds**, because each needs a bulk of writes, a costly batch or three accidents. All four fell within the usual 1,000.

## Receipts and urgent writes

Eighteen more went in the same way when receipts were new, each for up to 300 seeds. The simulation catches 17, and a unit test catches the other. Seeds marked ³ ran with `--thief`, and ⁴ with `--owners`.
All but 33, 41 and 44 ran at `945328b`.

| | bug | sim: first seed, and check |
|-|-|-|
| 27 | a receipt has the wrong commit number | 1, P4 |
| 28 | the session forgets a result that came early | 3, P4 |
| 29 | the session forgets that it has read a view with receipts | 32, P4 |
| 30 | the committed view doesn't wait for the log | 3, P4 |
| 31 | a receipt's rows are shown as tentative | 27, P4 |
| 32 | a receipt hides the later writes of its stream | 3, views |
| 33 | older bookings don't give way to a receipt | 66, the model of calendars |
| 34 | receipts stay in the order in which they came | 3, a panic |
| 35 | a receipt is taken after a gap in its stream | 282, views ³ |
| 36 | the hub doesn't pass receipts round | 44, a cut-off camp disagrees |
| 37 | receipts are not saved | 13, P4 |
| 38 | their signature is not checked | 2, P4 ³ |
| 39 | the signature leaves the result out | 2, P4 ³ |
| 40 | ordinary writes pass the backlog too | 8, order |
| 41 | an urgent copy is not taken for a retry | 1, P3 |
| 42 | an urgent write queues without saying so | 1, urgent |
| 43 | a receipt leaves no notice for the owner | 3, P9 ⁴ |
| 44 | a tentative book overwrites what a receipt has amended | none of 300; `state.TestATentativeWriteLeavesAloneWhatAnEarlyAmendMadeOfItsBooking` fails |

**Plant 33 was missed at first.** Random writes seldom take a slot that only a missing commit has freed, so the fault "slow log" now has an office and a camp do just that.
Plant 44 was a real bug, which one seed in 300 found before that change.

## The first round

We planted 15 bugs in commit `f687c65`, one at a time, and ran the same checks on each and on
the clean tree. No plant was committed. Two got past everything, and two more were caught only narrowly; all four now have a test of their own.

- **unit:** the tests of the changed packages and of `api`, and of `bayou` for a change to `booking`.
- **sim:** seeds 1 to 300. The time is that of one core, up to the first failure.
- **torture:** one run of `emberlab torture --duration 30s --rate 500 --seed 1 --keep-log 200`, which made 14 faults. The time is that of the first violation.
- **e2e:** one run of `internal/lab/e2e`.

Times are from a busy machine. A dash means that the check passed.

| | bug | unit | sim: first seed; seeds of 300 | torture | e2e |
|-|-|-|-|-|-|
| 1 | acknowledge before sync, in `replica` | – | 6, in 0.6 s; 48 (P1) | – | `…SurviveACrashOfEverything`, 61 s |
| 2 | the same in the shell | – | – | – | – |
| 3 | the shell reports a voter's log synced too early | – | – | – | – |
| 4 | Pebble doesn't sync | `TestNoAcknowledgedFlushIsLostInACrash` and one more, within 22 s | – | 8 s (stays up, P1) | 5 tests, from 0.5 s |
| 5 | publish a CSN before the majority | – | 4, in 0.2 s; 63 (P3) | – | – |
| 6 | skip voter recovery | 9 tests of `commit`, within 2 s | 29, in 2.8 s; 16 (15 bad Raft messages, 1 fork) | – | – |
| 7 | skip the duplicate check | `TestStateAgreesWithModel`, 0.03 s | 2, in 0.1 s; 255 (P2, or a panic) | 0.5 s (stays up) | `TestRetryAtAnotherReplicaBooksOnce`, 0.8 s |
| 8 | ignore the session token | `TestSessionOutlivesALostLaptop` hangs | 2, in 0.1 s; 266 (P5) | 0.3 s (P5) | `TestSessionHoldsAtAnotherReplica`, 0.6 s |
| 9 | drop the tail on state transfer | – | 61, in 7 s; 8 (P2, bad messages) | 8 s (order, P1, P7) | 2 tests, 61 s |
| 10 | skip a rollback | `TestAnyDeliveryOrderEqualsPlainReplay`, 0.01 s, and two more | 1, in 0.1 s; 138 (views) | – | see below |
| 11 | fallbacks in map order | `TestStateAgreesWithModel`, 0.4 s, and the replay property | 2, in 0.1 s; 228 (views, rules) | 0.3 s (rules) | – |
| 12 | ties in map order | 3 tests of `booking`, within 0.7 s | 2, in 0.1 s; 90 (rules, views) | – | – |
| 13 | forget a write before its commit is durable | – | 178, in 47 s; **1** (P1) | – | – |
| 14 | reuse the stream after a restart | `TestReceiveTakesOnlyTheNextWriteOfAStream`, for the guard that it removes | 1, in 0.1 s; 186 (name reused) | 26 s (order, P1, P5) | – |
| 15 | offer writes out of stamp order | – | 74, in 14 s; 6 (order) | 16 s (order) | – |

### The plants

The names are those of `f687c65`.

1. `Replica.Durable` returns true.
2. `run.saveTail` passes `Tail.Mark()` to `TailFlushed` and wakes the waiters, and only then flushes.
3. `run.saveHistory` does the same with `History.Mark()` and `HistoryFlushed`, before its usual work.
4. `commitBatch` uses `pebble.NoSync`.
5. `Replica.propose` calls `r.commit(b)` right after `group.Propose`.
6. `commit.New` takes the lone voter's short cut whenever its log isn't empty.
7. `State.Execute` treats a known id with the same print as new.
8. `Replica.honour` begins with `s = &Session{}`.
9. `Log.Commit`, given a trimmed block, drops every tentative write from memory and opens a new stream.
10. `Log.advance` never lowers `keep` and counts no run as late, so writes execute as they arrive.
11. `merge.fillNeed` ranges over a map of the fallbacks' indexes.
12. `sweep.before` breaks a tie by ranging over a map of the two resources.
13. `Replica.commit` calls `tail.Forget(log.HeadVector())` right after `history.Append`.
14. The stream is a hash of the replica's name. `Accept` goes on from the highest Seq held or parked, and `Receive` takes the replica's own stream.
15. `Log.Offer` goes stream by stream, in place of `inOrder`.

### What was missing

**Nothing watched the shell's syncs** (2 and 3). The simulation has a shell of its own, and a killed process keeps its page cache, so the window
was too short to hit. `node/sync_test.go` now holds a sync open and demands silence. It caught each of 1, 2 and 3 in ten runs of ten, in under 0.1 s.

**Two rules hung on a few seeds** (13 and 15). `TestAWriteLeavesTheSavedTailOnlyOnceItsCommitIsDurable` and `TestOffersFollowTheStampsAcrossStreams`
now catch them every time.

**A short torture run is weak on the commit group.** It missed 5 and 6, which need a fault at one particular moment; only the simulation saw 5.
It doesn't judge the tentative order, so it can't see 10.

**One test failed with no bug planted.** `TestCutOffCampAgreesAndCarriesADeadLaptopsWrite` failed under nine plants, some of which can't affect it, and then in
four of eight runs on the clean tree. It expects the earlier of two blind writes to win. In the log that we read, the second laptop was up 40 ms after
the first write, stamps tick every 100 ms, and within a tick the random stream decides. So we count none of its failures above, though under 4 and 10 it may have been right.
The test was right about the product, too: the coarse stamps were [a bug](bugs/README.md), fixed in 3ff1320.
