# The primary is a Raft leader that proposes results

**Decision.** The primary is the leader of a Raft group. It decides writes on a draft of the state, and proposes their results in a pipeline of up to 8 blocks.
The other voters apply those results and run no rule.

**Figure.** The pipeline took a return from 11.0 s to 9.9, in single runs. Three voters of the first core held 78,000 to 90,000 writes a second on a quiet machine of 32 cores.

**We would undo** the pipeline if the primary could not afford its second copy of the state.

**What is gone.** Pinned views, and the rules by which a voter put a backlog off, have given way to [four rules](four-rules.md). Commit 3a356a2 is the last that has them.
Proposing one block at a time lost, and 5eb7ea6 has it. The pipeline now has 32 blocks, and [the queue has no fixed limit](admission.md).

## One block at a time, or a pipeline

A proposal is a block of writes with their results and CSNs already worked out. The other voters apply the recorded results and never run a merge, so
two versions of the program can't disagree.

Results depend on all that came before, so a new leader proposes nothing until it has applied an entry of its own term.

**Stop and wait** (until commit `5eb7ea6`). The leader also waited for its previous proposal, executed the next block on its committed state and undid it again.
We reasoned that this costs latency and not throughput, since whatever arrives during one round trip goes into the next block. That was wrong
twice over. A round is 35 ms of network and disk plus about 17 µs for each write in it, and nothing overlaps. And a block may not span two
ranges, so near 25,000 writes a second every other round was a short one. Once the column encoding let a camp upload that fast, the primary was saturated.

**A pipeline** (18a960e, and kept). The leader keeps a *draft*: a fork of the state on which it executes each block for good. Up to 8 blocks of up to 1,024 writes are in
flight. If the leader is deposed, Raft commits a prefix of them, and the draft is thrown away. The cost is a second copy of the state on one machine.

Each row is one run of `bench settle --size small`. The machine was busy, less so in the last row, so the size of the last step is not all the pipeline's.

| | `settle_s` | `office_final_p99_ms` | `camp_final_p99_ms` |
|-|-|-|-|
| stop and wait, with the column encoding | 12.7 | 2,953 | 2,136 |
| a layer for short tails, so that voters don't pin their view ([replay](replay.md)) | 12.7 | 798 | 1,452 |
| voters put off executing a backlog that is passing through, and admit less of it | 11.0 | 406 | 1,027 |
| the pipeline | 9.9 | 174 | 814 |

The third row came from a profile: a third of the primary's time under its lock went on executing the camp's backlog *tentatively*, to answer office
clients, a few milliseconds before it executed the same writes for good. Our first try simply left those writes out of the view. The simulation
objected that a view lacked writes with no replay due, and it was right: if commits stall they must appear. Now they do, 2 s after the last commit.

**Three stages** (aed1101). With a `lan` link the pipeline was limited by the replica's lock: 70,000 writes a second, of which executing took 5 µs each,
encoding 3.3 and applying 3.5. The draft shares nothing that changes with the log, so executing and encoding now each have a goroutine of
their own, and only applying is under the lock. It also means that a costly write no longer holds up the primary's heartbeats.

## Fairness without a fair queue

The plan was for the primary to take its peers' writes in turn. But a write must commit after those that its origin had seen, and they may have come by
another peer, so the only safe order seemed to be that of the stamps, in which an old backlog beats every fresh booking. So the queue is kept short:
a voter with 8,192 writes waiting stops reading backlogs from its connections (`Replica.Admits`), and the camps take turns there. Small messages always pass.
Raising that to 12,288 did not speed a `lan` return up (2.7 s against 2.6), and took the office's p99 from 0.55 s to 2.1.

That was half an answer. A fresh booking still waited until the queue happened to run empty, and with twenty camps refilling it that took 6 s. We had
overlooked that the order of *arrival* is safe too. The primary now takes writes in **rounds** (bdc25c1): all that it held when the round began, by stamp. In the
`lan` return the office's p99 went from 0.4 to 1.4 s (four runs) to 0.18 and 0.29 s, and with the queue at 12,288 from over 2 s to 0.24 and 0.30.

## The `lan` return: what is left in the way

The target is 200,000 writes committed everywhere in 2 s. We sampled where the writes were waiting, at every tick, on a quiet 32-core machine.

| | `settle_s` | untaken | being executed | in Raft |
|-|-|-|-|-|
| three stages, queue of 8,192 | 3.1 to 3.4 | 1,700 to 4,900 | 1,100 to 1,300 | 2,200 to 2,500 |
| the same, with 12,288 to 32,768 | 2.7 to 3.9 | 4,400 to 20,000 | 1,300 to 1,500 | 2,400 to 3,200 |
| stages that never wait for the lock, 8,192 (bdc25c1, kept) | 2.7; 3.7 while profiled, on a busy host | 200 to 300 | 1,800 to 2,000 | 2,600 |
| the same, with 12,288 to 16,384 | 2.6 to 2.8 | 100 to 300 | 2,100 to 3,200 | 3,800 to 6,600 |

We had blamed the test machine, since no stage used more than half a core. But writes were waiting *before* the draft, which was idle half the time: it needed
the lock to take each batch, and the lock was busy applying the last. Now batches are handed to it by whoever holds the lock. The primary also no longer trims
a block twice. A longer queue still buys next to nothing, so it stays at 8,192.

What is left is serial work at every replica: 1.1 to 1.4 CPU-seconds under its lock, half of it applying results, which takes about 2 s on a machine where 18 replicas
and the load keep 22 of 32 hardware threads busy.

[Several small savings](applying-a-flood.md) then brought it to the edge of the target: 1.85, 1.92 and 2.35 s at `19a6b1d`, and 2.10, 2.14 and 2.34 a little before.
The longest stage is now the draft's, 1.2 s, of which 0.19 is trimming and hashing that the next stage could do. We have not tried that.

## Snapshots

Raft's snapshots hold only a CSN, and have nothing to do with the one that [a voter starts from](voter-restart.md). History already travels by anti-entropy, in resumable pieces, so a voter ignores a snapshot until its own history has reached
that CSN, and the leader repeats those few bytes after each heartbeat. The log is cut seldom and by half, so that a voter which takes a snapshot finds the next entries still there.

## Our own election timer

The library draws election timeouts from `crypto/rand`, so no seed could reproduce a run. Only a leader ever ticks it. Followers keep their timer in
`internal/commit/election.go` and call `Campaign` and `ForgetLeader` themselves. That allowed three more things:

- **A pause is not silence.** A jump of the clock counts as 50 ms at most, so a voter that wakes reads its socket before it suspects anybody.
- **A closed link is news.** When the link to the leader ends, its successors campaign after 20, 60, 100 and 140 ms. Pre-votes make that harmless when the leader is
  well, since those who still hear it don't answer.
- **Heartbeats don't wait for the disk** (the library's asynchronous storage writes), so a slow sync causes no election. The other side of that is a leader whose disk has died and
  who would keep its post for ever; after 5 s without a sync it falls silent.

Heartbeats go every 50 ms, and the timeout was drawn from 450 to 750 ms. That [split votes](separate-machines.md#surge), so since 11f6665 followers take turns after a silence too.

## Measured

Simulated time in the package's test harness: up to 15 ms each way, up to 10 ms a sync, 200 seeds a row. It runs from the fault (in the last row, from the forced end of the term) until a new primary has committed an entry.
These are not figures from real machines, and they are from before that change.
[A handover](changing-voters.md#what-a-handover-costs) and [a cut office](separate-machines.md#surge) were timed on real processes.

| | 3 voters, median / worst | 5 voters |
|-|-|-|
| The primary is killed, and its links close | 110 / 145 ms | 110 / 135 ms |
| The primary is paused, and falls silent | 630 / 1,555 ms | 590 / 1,270 ms |
| A voter returns with an old disk | 70 / 100 ms | 75 / 95 ms |

## The ceiling, and the cliff behind it

Three voters held 25,500 to 36,000 writes a second once signatures were in, and a little beyond that the p99 jumped from a quarter of a second to 3 to 8 s. All
figures here are from alternating runs on a quiet 32-core machine. A profile showed half of a voter's lock going on tentative results.

- **Don't work out what nobody will read.** A write with `wait=committed` was first executed tentatively, and that result was thrown away 100 ms later. Now that happens
  only if the wait runs out. The ceiling went from 33,000, 25,500 and 36,000 (`9f800f4`) to 48,000 three times (`d293740`). The benchmark's clients nearly all wait for their commits,
  so traffic that asks for tentative results will stay near the lower figure.
- **Twice as many blocks in flight** was our guess for the rest, and wrong: the p99 was 245 against 213 ms at 52,000 a second, 2,735 against 3,373 at 58,000, and 284 against 2,318
  at 64,000. But that a run at 64,000 could nearly hold showed that the cliff was no lack of capacity.
- **A voter must not pin.** After any hiccup a voter's own tail passed 16,384 writes, and it pinned its view. That hid the very commits that its clients were waiting for, and spent
  the lock on replaying writes that were about to commit. Now a voter whose own backlog is committing puts it off, as it already did with others'.

| p99 to final, ms | 56,000 a second | 64,000 | 72,000 |
|-|-|-|-|
| pinning (`e118660`) | 5,515 | 4,772 | 6,346 |
| putting off | 277 | 762 | 604 |

The price is that a tentative read at such a voter lacks its newest writes for a moment, and one whose session names them waits.

That cured the cliff, and did not raise the ceiling. Two searches at `2608435` gave 36,000 and 45,000, and we feared that a later change had cost something. Alternating runs
said no: 48,000 three times for `d293740`, and 48,000, 48,000 and 45,000 for `bb040d9`.

**The queue settled wherever we had put the limit.** Those runs also showed something odd. Past the ceiling the median was 530 to 660 ms at any rate from 51,000 to 72,000, and only 0.8 s at 96,000.
So the lock, which we had named as the bottleneck, had room to spare. One write in a hundred is a retry that asks for a tentative result, and to give it a voter executes all its own waiting writes.
The more are waiting, the more each commit touches, so the queue grows until the voter starts to put them off. That was at 8,192 writes, which for three voters at 54,000 a second is half a second.

| a voter puts off its own writes above | ceiling, three searches | p99 to final at 48,000, ms | at 72,000 |
|-|-|-|-|
| 8,192 | 48,000, 48,000, 45,000 | 234, 172, 800 | 807, 869 |
| 2,048 | 48,000, 72,000, 48,000 | 188, 177, 188 | 266, 239, 293 |
| **1,024** | 90,000, 78,000, 84,000 | 155, 165, 160 | 157, 180, 172 |

The last two rows alternated with each other. We stopped there, because a lower limit would be reached in ordinary use: at a voter with that many writes waiting, an acknowledgement waits for the commit,
about 100 ms, or for up to 2 s if commits have just stopped.
