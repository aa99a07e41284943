# Why reads were slow in a return

**Decision.** An answer waits only for the commits that a restart would need to find its results again. And readers keep their old view until the backlog has ended, or has stopped shrinking.

**Figure.** In a returning camp the p99 of reads is 41 to 52 ms, where release 0.3.1 takes 120 to 155. That of acknowledgements is 30 to 86 ms, against 82 to 124. The target is 50 ms for each, so the second is missed on a busy machine. On a bad day reads took 44 to 74 ms.

**We would undo** the second rule if it delayed the end of a return. It can do so by 200 ms and a tick, in a camp whose tail never gets short.

## Finding the cause

We had blamed the lock, the collector and the receipts. So we logged every step over 12 ms, and every wait of a slow read with its reason, in a return of 200,000 writes on `geo`. Hardly a step was long. The slow reads were of two kinds.

**Most waited for the disk.** No answer leaves before the final results in it are saved, or a crash could take them back. The test for that was the highest commit that the replica had shown anybody, but at most its head.
One urgent booking is enough to put that beyond the head. From then on every read waited for a sync of the whole history, which in a flood has megabytes to write. That took 20 to 80 ms, and each read asked for another.

But a receipt is saved with the tail. A restart finds it again if the writes before it in its stream are there too. So it needs the history only if one of those came by the log alone, and then only as far as the head stood when the receipt came (`receiptFile.needs`).

**The rest came in the last quarter of a second.** Once the tail was down to about 3,000 writes, it counted as short, and the view followed the log. Each block then threw the replay away, and a reader waited for the next, for up to 232 ms.
Those writes took over twice as long as their counted work, and they committed within three blocks anyway. That quarter of a second has 2% of a return's reads, so it alone set the p99.

Now the view stays while the tail loses an eighth every 200 ms, until what is left takes one slice. The history is synced meanwhile, so the first readers of the new view don't wait for that either.

## Each by itself

These are single runs of `settle --size small --history 200000 --missed 600000 --camps 2 --laptops 2 --rate 1000`, on twelve cores of a busy machine. Each has about 220 reads and 1,100 acknowledgements, so a p99 is the third or the eleventh worst.

| | p99 of reads, ms | of acknowledgements | reads over 25 ms before the end | time to settle, s |
|-|-|-|-|-|
| Before | 135 | 69 | 76 | 13.1 |
| Waiting for less of the history, and [fewer receipts](a-flood-of-receipts.md) | 109 | 81 | 1 | 12.9 |
| Keeping the old view too | 44 | 30 | 2 | 13.0 |

The first change removed nearly all the slow reads, and hardly moved the p99.

These took turns with release 0.3.1, after a million missed commits. The bad day had a backlog of 60,000, and eight open pages.

| | p99 of reads, ms | of acknowledgements | a laptop's processor time, s |
|-|-|-|-|
| seed 21: 0.3.1; now | 120; 41 | 82; 86 | 8.8; 8.3 |
| seed 22 | 155; 52 | 124; 71 | 13.9; 8.2 |
| bad day | 1,810; 44 | 256; 78 | 5.7; 5.3 |

The new runs lasted longer in two of the three, since a backlog had grown by a third on the uplink since that release. They also had the first steps of cheaper applying.

## Two more, from a bad day

A second run of that bad day gave 173 ms for reads, and its log showed two further causes.

**The whole backlog was replayed for nothing.** The missed commits were few, so the log had caught up just before it brought the backlog's first commit. Nothing then said that the backlog was committing, though 13,000 of its receipts had come. Receipts now count for that. Release 0.3.1 made the same replay, which is 1.25 executions for each write.

**Blocks came too far apart for the backlog to count as ending,** and readers again waited up to 201 ms. A reader gave up a replay after 15 ms by the clock, and the next block threw it away. If the tail is short by its counted work, a reader now finishes it, for up to four times as long.

With both, one run of that day gave 74 ms for reads and 57 for acknowledgements, in place of 173 and 128. The camp made 0.26 executions for each write. A laptop took 3.0 s in place of 5.1, though some of that is from cheaper applying, which came in between.
The slowest reads now wait for a single replay of the last 2,700 writes, which takes 60 to 70 ms on that mix. To wait longer for the backlog's end would spare that, and delay the end of every return; we have not tried it.

## What is left

With a server and a laptop on two cores and a `leo` link, both cores are full, and the p99s were 119 and 109 ms. The waits were then spread over the whole return: steps of a few milliseconds took 30 to 70, and an acknowledgement needs two turns and a sync. Only cheaper commits help there.

The longest steps on free cores are the first block after the cut, at 20 to 60 ms, and a server's offer of a part of the backlog, at about 20 ms. We have not traced the first. The second reads its pages back under the lock.
