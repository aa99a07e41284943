# Partners

**Decision.** Replicas sync along a tree. A camp gathers round its best-ranked replica, which alone links to the offices. Random visits begin only when the primary is out of reach.

**Figure.** With 600 simulated replicas, uniform gossip at its thriftiest spent 31 times the bytes of the tree, and was 75 times slower to a final result.

**We would undo** it if replicas stopped sharing a costly link, since gossip is simpler and has no takeover to get wrong.

**What is gone.** Uniform gossip lost, and commit 449e54f has it. Both designs were measured on the first core, whose last commit is 3a356a2.

## The problem

Any two replicas can sync, and Bayou converges whoever meets whom. But the 17 replicas of a camp share one satellite link, so who meets
whom decides what that link carries. Nobody should have to configure it.

## Two designs

**A tree** (`internal/topology`). A camp gathers round its best-ranked replica, which alone links to the offices. Links stay open. Tentative
writes go toward the primary and round their own camp, and commits come down. Random visits begin only when the primary is out of reach.

**Uniform gossip**, as in the Bayou papers. Every T, each replica draws a peer from the whole cluster, and the two exchange commits and
tentative writes both ways. It needs no ranks, sites or hop counts. It is in 449e54f, with the measurement, and was removed in a82d1f7:

    git checkout 449e54f
    go test ./internal/lab/sim -run ComparePartners -v -camps 35 -gossip 3s

Both ran as the production replica in the simulation: 5 voters, 3 or 35 camps of 17 on `geo`, and 100 writes a second of the benchmarks'
traffic, made evenly in the camps, over a tenth of the usual fleet and season. Each camp replica is read about once a second. One seed each.

Gossip was given every advantage that we could think of. It knows all members for free, and pays no bytes for TCP and TLS handshakes. It has the
same encodings, notices and commit group. It takes commits from one peer at a time, and offers writes only just after vectors were exchanged.

Bytes (with 80 of headers for each packet) and crossings are on one camp's link, for each write made anywhere. A crossing is a write's
body, tentative or committed; once is the least possible. Executions and rollbacks are for each write and camp replica. A write is final
when the replica that took it shows its commit.

**20 s with no fault**

| replicas | partners | bytes up / down | crossings up / down | executions | rollbacks | final, p50 / p99 |
|-|-|-|-|-|-|-|
| 56 | **tree** | 36 / 50 | 0.33 / 0.67 | 0.29 | 0.0001 | 0.73 / 0.78 s |
| 56 | gossip, 1 s | 658 / 751 | 12.3 / 15.2 | 0.45 | 0.0013 | 4.0 / 7.7 s |
| 56 | gossip, 3 s | 410 / 465 | 11.4 / 13.9 | 0.46 | 0.0019 | 8.7 / 17 s |
| 56 | gossip, 10 s | 277 / 318 | 10.0 / 12.6 | 0.50 | 0.0038 | 27 / 54 s |
| 600 | **tree** | 5 / 69 | 0.03 / 0.97 | 0.02 | 0.0000 | 0.72 / 0.77 s |
| 600 | gossip, 1 s | 3,218 / 3,245 | 33.1 / 33.7 | 0.77 | 0.0030 | 10 / 16 s |
| 600 | gossip, 3 s | 1,783 / 1,797 | 19.7 / 20.0 | 0.83 | 0.0064 | 19 / 27 s |
| 600 | gossip, 10 s | 1,149 / 1,159 | 17.3 / 17.7 | 0.81 | 0.0131 | 55 / 80 s |

**One camp cut off for 20 s**, making a fifth of the writes, which stop when it returns. The costs are that camp's.

| replicas | partners | bytes up / down | crossings up / down | executions | rollbacks | from the return until all is final everywhere |
|-|-|-|-|-|-|-|
| 56 | **tree** | 5 / 11 | 0.20 / 0.80 | 0.20 | 0.0000 | 2.1 s |
| 56 | gossip, 1 s | 295 / 312 | 11.2 / 14.5 | 0.20 | 0.0032 | 8.9 s |
| 56 | gossip, 3 s | 224 / 321 | 7.1 / 15.4 | 0.28 | 0.0030 | 19 s |
| 56 | gossip, 10 s | 234 / 304 | 9.7 / 14.1 | 0.45 | 0.0069 | 65 s |
| 600 | **tree** | 5 / 20 | 0.20 / 0.80 | 0.20 | 0.0000 | 2.3 s |
| 600 | gossip, 1 s | 931 / 1,336 | 15.0 / 30.7 | 0.31 | 0.0151 | 14 s |
| 600 | gossip, 3 s | 1,124 / 1,359 | 15.2 / 24.6 | 0.66 | 0.0203 | 32 s |
| 600 | gossip, 10 s | 1,171 / 1,114 | 19.9 / 17.9 | 0.82 | 0.0414 | 97 s |

**The tree stays.** No T helps: at 600 replicas a random peer is nearly always in another camp, so each of the 17 fetches every write over the
satellite for itself, and serves it as often. At its thriftiest gossip spends 31 times the bytes and is 75 times slower to final. At T = 1 s,
100 writes a second are already more than a `geo` uplink carries; the target is 3,000.

Rollbacks decide nothing. A short tail redoes only the writes that a change touched, so even gossip has few. Its real cost in
executions is that every replica holds everybody's writes as tentative, where in the tree it holds only its camp's.
What gossip does better: it is simpler, has no takeover to get wrong, and shows other camps' writes before they commit.

## The promises, tested

`internal/lab/sim/partners_test.go`, on `geo`, in simulated time, as it stood at 2f0e54c. With real TCP an idle link carries [186 B/s](separate-machines.md#surge).

| promise | found |
|-|-|
| A site and one address are enough | Any older replica's address will do, and after a restart none is needed. |
| A write crosses a camp's link once | Exactly once, with no fault. |
| A laptop takes the uplink within 5 s | Server killed: 2.18 to 2.36 s. Paused: 4.26 to 4.83 s. 20 seeds each. |
| A laptop delivers what it carries | In 0.5 s or less of starting in the other camp. |
| Camps trade without an office | 13 to 14 s after the cut, of which 8 are the silence that ends a far link; later writes take under 1 s. |
| A stalled peer costs the others nothing | p99 to final is 751 ms, and 749 to 753 ms with a paused laptop, camp server or spare voter, or a camp at 9,600 bit/s. |
| An idle link carries at most 200 B/s | 130 B/s, both ways with headers, at 56 and 600 replicas, and after 10,000 starts (100 real; of the rest, their streams). |

The paused server leaves little room: 2.5 s of silence, 0.4 s to try the rest of the camp, and three round trips. The simulation loses no
packets, and one lost in that handshake would break the 5 s. The handshake now [begins a second sooner](resuming.md#a-paused-camp-server).

## What the tests found

- **Camps kept several uplinks, for good.** A laptop that had linked to the primary itself, at its first start, was one hop nearer than through
  a server linked to another voter, and kept its link. Writes crossed up to four times, and an idle link carried up to 510 B/s.
  A server could likewise settle behind such a laptop. Every voter now counts as one hop away, primary or not.
- **Dead streams were free on the link, but not in processor time.** After 10,000 had passed through, nine replicas took 1.07 to 1.23 s for 2,000
  further writes, against 0.52 to 0.54 s (on a busy machine). Go's maps don't shrink, so the tail and the store walked their largest size
  at every step, and a far link copied every stream that it had seen with each message of commits. Now it takes 0.57 to 0.61 s.
  What remains: a stream's first write costs 11 bytes more up and 8 down, and the simulation's heap, disks included, is 3.5 MB larger for each replica.
