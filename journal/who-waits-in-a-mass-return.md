# Who waits in a mass return

**Decision.** Writes that somebody is waiting for go first at a voter: those that have just been made, and a backlog that holds up an urgent write. A hub that is slower than its link is sent only two seconds ahead.
The thread of lower priority that is described below [is gone](overload.md#the-lower-priority); 53f83f69 has it. [The turns at the lock](the-commit-path.md) belong with these.

**Figure.** With ten camps returning on 16 crowded cores, a staying camp's p99 to a final result fell from 13.0 s to between 2.0 and 3.7 in four runs, where the aim is 3.
**The offices' was 1.3 to 2.3 s, and misses its 0.5. An urgent write that is declined took 5 to 13 s, and misses its 3.**
Twenty camps on slower cores wait longer; [docs/performance.md](../docs/performance.md) has the present figures.

## The runs

Twenty camps need 32 quiet cores, so these have half the camps on 16, of a machine whose load was 70 to 400. A processor-second there does about half the usual work. Each row is one run, and every answer was right.

```sh
emberlab bench settle --size small --camps 11 --returning 10 --rate 1500 --backlog 20000 --missed 500000 --kill-primary --once --quick --history 200000
```

| seconds | settled | own results | a staying camp's final result, p50 | p99 | an office's, p50 | p99 |
|-|-|-|-|-|-|-|
| c039b38d | 31.1 | 14.4 | 4.8 | 13.0 | 0.20 | 2.0 |
| turns at the lock, and links that send on unasked (profiled) | 35.7 | 33.7 | 3.7 | 10.2 | 1.6 | 5.5 |
| and fresh writes first, two seconds ahead, a lower priority | 31.3 | 14.1 | 1.0 | 2.8 | 0.17 | 1.8 |
| and messages counted in parts; the view now also decides fewer writes again | 24.9 | 16.2 | 1.1 | 2.0 | 0.45 | 1.3 |
| that without the lower priority | 25.0 | 22.8 | 1.5 | 3.0 | 0.67 | 2.2 |
| 39de99b7, on a machine that was busier still (profiled) | 31.7 | 21.7 | 1.3 | 2.6 | 0.58 | 1.5 |
| c039b38d with a million missed commits (profiled) | 54.7 | 15.4 | 4.9 | 12.7 | 0.21 | 2.2 |
| 39de99b7 with a million, on the busier machine | 64.0 | 26.8 | 1.0 | 3.7 | 0.18 | 2.3 |

**None of these rules shortens the time to settle on one machine.** In the first row the replicas took 439 processor-seconds and in the fourth 316, and both times that is about 13 cores for the whole return.
The voters had 71 and 59 of them. The rules only decide who waits meanwhile. The later builds' longer times came with a set-up that took a fifth longer, so they can't be compared with the earlier ones.
The own results are probably later than before, though: the log now flows while the backlogs commit, and the two share the cores.

## Each stage against its floor

These are from the traces of the fourth row, and from profiles on the same machine.

| | it takes | floor | |
|-|-|-|-|
| A backlog goes up | 1.5 s | 1.0 | That is 250 KB. It then lies unread at the voter until its turn. |
| The draft decides a write | 7.5 µs of processor, 38 by the clock | 4.5 to 8 | Its thread gets a quarter of a core. So 200,000 writes take until second 13. |
| A voter codes a commit for all its camps | about 6 µs | | It is a quarter of a voter's time. In the last profile only 55% of that went on [shared spans](coding-the-log-once.md). We take the rest for the staying camp, which is alone at the head, and for each camp's own stretch, but have not traced it. |
| The log goes down | 25 s | 5.6 | The camps' processors are the limit. |
| The kill | 0.7 s without commits | 0.5 | The dead process's sockets closed after 0.4 s, the election took 0.12, and the first commit 0.15. |

The offices' uplinks set another floor, which no run here reached. Twenty camps take 240 MB, which is 6.4 s of three uplinks of 100 Mbit/s, and 9.6 s of two.
**Fifty-eight camps take about 1.1 GB, so one such office needs 87 s for them.** The aim of 30 s needs 300 Mbit/s there, or camps that pass the log to each other. That is reckoned, and not measured.

## A flood gives way

The system shares cores equally among threads. Fifty replicas in a flood always have work, and the one draft that all of them wait for got an eighth of a core.

A process can lower a thread's priority, but not raise it again. To apply commits on such a thread would make clients wait for a lock whose holder hardly runs. But a whole camp's flood comes through its hub's decoder,
which holds no such lock. So that alone runs at a niceness of 7, while the hub is 32,768 commits behind, on a thread that then ends. The laptops follow at its pace.

By itself that gave the own results 6.6 s sooner, and took a third off both p99s. It changed nothing in the time to settle. **The gain belongs to machines that several replicas share, as in these benchmarks.**
In the field it only lets a camp server's phones and other programs go first. We chose 7 by reckoning, and tried no other value. Much more could leave the link idle while the backlogs commit.

## Two seconds ahead

A hub that was slower than its link let 4 MB gather unread, which is 400,000 commits. Receipts waited behind those. After the kill one hub went on reading its dead voter for 5.5 s, and sent its writes nowhere meanwhile.

The voter now sends no more ahead than the hub has read in the last two seconds, once that much lies unread (`peer/uplink/appetite.go`). With a reader at a fifth of the link's rate a message takes under 2.5 s, where 4 MB are 17 s, and the reader never waits.
Two older tests caught our first two tries. One stopped the writer until the first burst had drained, and so made a beacon 62 s late. The other took a reader that had paused for a slow one. A third took the wait for a lost packet for slow reading, which cost 1 to 3 s at 1% loss until 00f1773d.

## Whose turn it is

[Weights](one-scheduler.md#the-weights) have since replaced this line of waiters.

- **Fresh writes.** A camp that stays passes the line with short messages. But after the kill it sent seconds of writes at once, and waited 7 s among the backlogs. A message whose first write is under 30 s old now goes to the front of the line.
  It still waits for room, so camps that all import at once can't lengthen the queue.
- **A declined urgent write** waits for its camp's backlog, and with camps in turns every backlog ends last. With six declined, the worst took 13.6 s. That camp now goes to the front too, and the worst took 5.2, 5.8 and 13.1 s in three runs, whose backlogs ended after 22, 16 and 27.
  The aim of 3 s is missed whenever one is declined early: the decline comes after 2 s, and 20,000 writes must then commit. If every camp has such a write, nothing is gained.
- Nobody is passed after waiting for 6 s, so a thief can't shut other camps out. With 3 s, a starved voter's whole line was that old, and the urgent write took 14.9 s.
- **A message counts in parts of 256.** Counted whole, each one that committed made room for two, and a voter had 4,000 to 7,000 writes queued.

## Only weighed

| | |
|-|-|
| Coding the log for absent camps before they return | It would take about 2% of the processor time out of these runs. In the field a voter has that core free. |
| Letting an office's writes pass backlogs in the draft | They wait for about 9,000 writes there. But a voter that was cut off has seen camps' writes, and its own must follow those. The kill alone keeps p99 above 0.5 s in a return of under a minute. |
| Rows in place of columns while the primary is short of processor | Columns are a quarter of the voters' work while backlogs commit. But bytes in flight can't tell a slow core from a full uplink, and rows would take 3 s more of the primary's. |
| Not sending a backlog again after a failover, if its receipts are here | That is 200 KB on an idle uplink. A stolen voter's false receipts could then keep writes from the honest ones. |
