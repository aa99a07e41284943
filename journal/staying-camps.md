# The camps that stay, while one returns

**Decision.** A connection keeps its congestion window through a lull, so that a camp which stays connected can follow the flood of commits when another returns.
A camp did not then try to learn its link's rate; [now it does](pacing.md).

**Figure.** On the first core, the other camps' p99 to a final result went from about 2 s to 0.8 s on a clean link. With packet loss, later runs gave 2.2 s, which missed the target of 2.

**We would undo** the restarting of BBR if Linux changed how BBR starts, since it rests on that.

**What is gone.** The prelude, and the timer by which a camp server left its source of commits, gave way to [four rules](four-rules.md). Commit 3a356a2 is the last that has them.

## The problem

[With real packets](separate-machines.md#with-both-rates-told) the other camps' p99 to a final result was 2.0 to 2.7 s during a return, and once 4.7, against a target of 2.
It had been 1.4, and is 0.9 emulated.

All figures are single runs of `settle --size small --history 200000` between VMs, two or three side by side, with the link as before: 600 ms, 10 and 2 Mbit/s, queues of one
bandwidth-delay product. Every camp had a VM and a link of its own, and was told both rates unless we say otherwise. *Before* is ba85edf.
A staying camp's connection is **used** if it has carried the million commits of the set-up, and **fresh** if it was made just before the return.

## What the traces showed

We sampled `ss -ti` at both ends, and each server's head and source, ten times a second. There were three causes.

1. **The backlog began with a burst.** A voter read a [prelude](first-round-trips.md) only when all of it was there, and then what had piled up behind it.
   Nothing of the backlog was committed for 3.3 s, and then about 35,000 writes within 0.6 s. The prelude is newer than the run that took 1.4 s.
2. **The window was small, even on a used connection.** CUBIC, which carried live traffic, gives up what it doesn't use. That left 38 to 49 packets, and the flood needs 110 to
   keep up. A server fell about 50,000 commits behind, and needed 2.5 s to catch up.
3. **A server took its source for dead.** In slow start a block can take over 400 ms to arrive, while the standby says that it has more. The server turned to the standby,
   whose window was smaller still, and in one run fell 100,000 behind. A server changed source in each of the three fresh runs in the table's first row.

## What we changed

- **A prelude is read as it arrives**, in pieces that are encrypted and numbered one by one. So commits now rise with the returning camp's own slow start, which another connection can follow.
- **BBR is restarted every 4 s, where we had changed to CUBIC** (`peer/congestion.go`). BBR keeps its window through a lull. We had left it only because it pauses ten seconds after its start to
  measure the round trip, and a restart puts that off. A socket that is backed up is left alone. This costs no bytes, but rests on how Linux's BBR starts: on another, we would be back to plain `bbr`.
- **A source gets 2 s instead of 0.4** while the standby is a whole range ahead. The price is that a voter's death in a flood is noticed that much later, unless it was the primary.

| p99 to a final result at the staying camps, ms | used | fresh | used; 0.1% loss everywhere, and a drop |
|-|-|-|-|
| before | 1,917, 1,972, 2,060 | 4,148, 4,286, 4,201 | 4,434 |
| **after** | **799, 844, 770** | **1,034, 988, 965** | **1,329** |

`settle_s` was 12.4 to 12.6 in all twelve clean runs, and 27.3 in both with a drop. In the 20 s before that lossy return the p99 was 1,795 before and 702 after.
**The lossy figure did not hold**: [later runs](separate-machines.md#at-ae0db0e) with the full history gave 2,190 and 2,265. The clean ones did.

Earlier runs gave each staying camp only 4 cores, and restarted BBR only between floods:

| | used | fresh |
|-|-|-|
| before | 2,291, 1,954, 2,012 | 4,051, 1,984 |
| only the restarts | | 3,749 |
| all three changes | 1,090, 1,410 | 1,168, **10,418** |

In the 10,418 the busier camp's server did not read what had arrived: its receive window held the voter back for 7.6 s, while the other camp kept up. One sample on that VM took a second,
so we blame its cores, and gave that camp 8 in the runs above, and the other 5. Two of the runs before also show a server that stayed 30,000 behind with its window open.
Traces of runs that were told no rate showed BBR's pause at the very end of the flood. That is why a flood that the socket keeps up with now counts as calm.

We had guessed that the staying camps' shared link was to blame, and it wasn't. Only weighed:

- **Telling a camp its own writes' results ahead of the log.** They would queue in the same window, or need a second one, and a client would hold a commit that its replica can't show.
- **A slow start of the primary's own**, for any backlog. It would also cover a backlog from a fast link or a file, which still commits in a burst, but would hold up every return.
- **Padding**, to open windows ahead of a flood. Every camp would pay for it.

## A camp that is told no rate

It settles 3 to 5 s later. The trace shows why: the upload's BBR stays in its start-up for 5 s after it has filled the link, with 2.9 times the window that it needs. The modem's queue doubles the round trip,
and the download, which is in slow start and is the limit, grows half as fast.

**The uplink's rate can be learnt within the return.** A trial, never committed, watched the socket for the first rise in its round trip, drained the queue, and then held 90% of the best
delivery rate for 10 s. It learnt 239 to 247 KB/s, where the link carries 241.

| `settle_s`, told no rate | clean | up to 200 ms of jitter |
|-|-|-|
| as it is | 15.9, 17.1 | 19.0 |
| learning | 13.9, 14.9 | 16.4 |

The trial and the first run lacked the last change to the restarts. Learning closes about half of the gap; the download still overran its queue. **We left it out.** It is a second congestion control above the kernel's, for a time that is within its target, and we have not tried it
on a lossy or thinner link. On a thin one we expect harm: the queue would rise while the prelude still has half the link, and that half would be learnt.
Remembering the last return's rate was only weighed. It does nothing for the first, and `--uplink-kbit` does the same for all.
