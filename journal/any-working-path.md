# Any working path carries writes

**Decision.** An upstream that makes no progress is *overdue*. The replica then opens other paths, and its waiting writes take them. The upstream is backed off only once such a rival has worked while it has not.
Whoever has no way at all searches every other site, and a machine that hardly runs its replica says so itself.

**Figure.** Among 35 simulated camps on `geo`, a write is final through the only relay 13 to 14.4 s after the cut, of which 8 are the silence that ends a link. With real processes, and 40 ms between camps, it takes 10.8 s, and had taken 105.
Under a server that runs for 5% of the time, at 3,000 writes a second, the laptops' p99 to final is 1.8 s. Idle links carry 142 to 144 B/s.

**We would undo** the rivals if their handshakes proved dear on a real thin link, and the self-report if overloaded servers were seen to lose their laptops in a return.

**What is gone.** Pleas, the lookout, refunds and appeals (`topology/outage.go`). Commit 2e7a3339 has them.

## Rivals in place of excuses

A thief who claims a way and an honest hub on a bad link look alike: a claim, and nothing more. The old rule blamed first, and then gave time back for outages that the laptop had watched.
Five bugs each added a clause to that, and two stayed open. In [settle-14](bugs/short-cuts-make-a-hub-seem-slow.md) the hub reported no outage, so nothing was excused.
In [settle-11](bugs/short-spells-do-not-find-a-thief-out.md) no spell was long enough to count.

The mistake was to tie two decisions together. Sending a few writes by another path is cheap, and needs no verdict. Fetching commits by another path is dear, and needs evidence.
So a link that is held down now takes one short message of writes, which ends settle-11. The thief is still not found out in such spells, but he keeps no write in.
And the evidence is positive: another path has worked for 3 s and a round trip, and the hub has brought less than was due for the time in which that path was heard. That ends settle-14.

We ran 60 patterns on `thin`: spells of 1.5 to 8 s, cuts of 4 to 15 s, with and without a server and waiting writes. Each must settle within 60 s by one hub.

| form | what failed |
|-|-|
| The rival must be working at the moment of the verdict | A thief who reported no way for 0.2 s in each second had the rival used, dropped and dialed again. He lasted 34 s. The evidence is now kept with the debt. |
| A write that the rival carried pays the hub's debt | A hub that swallows writes was never backed off, and each write took 15 s. The hub now stays overdue for 30 s after such a payment. |
| Any held-down link takes writes while the hub has no way | An ordinary return sent its first writes twice. The hub now gets 0.4 s to say that it has a way too. |
| A hub that reports no way gets only those 0.4 s | In one seed of `sim.TestWhatIsSentAtOnceIsNotSentAgain`, an honest server's handshake ended 0.56 s after a laptop's, and 256 writes went up twice: the short message runs on to the next signature. One lost packet outlasts any grace that fits into a short spell. So a tail of more than 32 writes now passes such a hub only after it has missed a spell, which gains a thief that one spell. The same rule for all writes kept a lone one in for 2.6 s longer (transcript `11-hold-down`), so up to 32 still go at once, and may go twice. |
| The hold-down counts from a link's opening (d76bd6ce) | 2 of the 60 patterns had two hubs for some seconds. A laptop's link had outlived a cut that ended the hub's. We first blamed the verdict, but nobody had been backed off. It now counts from the link's last break, and all 60 pass. |
| The silence of the next cut counts toward the hold-down | With spells of 2.5 s, 2 of the 3 seeds that we traced had several hubs. The hub had missed one spell, and a laptop's link that had been heard for 2.3 s came free 2.7 s into the cut. It must now have been heard for 3 s (0eb57b1f), and 12 seeds of 12 pass. |

**The costs.** A thief who trickles 100 commits a second keeps his place for 24 s instead of 20, though the write passes him after 15. He keeps it for the full 10 minutes with about 8 KB a second instead of 13.
A hub is no longer backed off when nothing else works, which changed nothing but a warning. A laptop that is the hub of a link which is *steadily* slower than 8 KB a second is still backed off.

## Finding a relay

A hub visited one random camp every 4 s, so it took 136 s on average to hit one of 34. A dial that nobody answers costs a few packets, and so needs no such thrift.
The hub now dials all camps in the first second of its search, and then every 10 s those that have not answered. A relay that came in reach later in an outage carried a write to final within 3 to 10 s.

We first allowed the quick round only once a minute, to spare a flapping link. One seed of three then missed the 15 s, because the cluster's start had used it up.
Instead, a visit that connects after a voter has answered is closed before its Hello. When all offices are down, each camp now makes one handshake with every other. We did not measure that on a real link.

## A server that crawls

On `geo` a laptop needs 1.8 s to reach a voter, and a round trip for its write. That leaves about 2 s to notice. We weighed three signs, and built the last.

| sign | |
|-|-|
| A write is not final after 2 s | An election or a thin link does that too, and all 560 laptops would dial at once. |
| The hub's heartbeats are late, or its ticks are far apart | A hub that is applying a backlog holds its lock for as long. It would be deserted when that costs most. |
| **The shell's timer fires late** | It is read before the lock is taken, so work doesn't cause it. It costs no further waking. |

A replica calls itself starved once it has lost 0.6 s while running less than a third of the time. During a return it takes 3 s, and a peer that is starved too stays where it is.
With real processes at a load of 80, a server that ran 50 ms in each second gave a p99 of 1.8 s. A primary or an upstream voter that ran 5% of the time gave 1.6 and 1.8 s even before, so no handover was built.
A server that is slow without pauses, as with a bad disk, is left to the 20 s of the general rule.

## A voter that is cut from the primary

After 3 s without a leader it routes by hops, as anybody does, and it searches the camps as a hub does. The hard part is the way back, since a camp's log has no requests.

| option | |
|-|-|
| Take the camp's commits, and fetch the hashes later | Weighed. The voter would lack those requests for good, and could not tell a retry from another write meanwhile. |
| Tunnel the commit group through the camp | Weighed. Its timers assume tens of milliseconds, and nothing would bound its share of the camp's link. |
| **Ask the voter beyond the camp for one signed block at a time** | Built. The log stays whole, and the camp can alter nothing. |

With real processes at 300 writes a second, such a voter's slowest write was final after 3.5 s through another voter, and 6.0 s through a camp, with a median of 2.5.
The simulation showed two faults on the way. The camp dropped the link as a surplus standby, so a Status now says that the sender is relayed. And the voter dropped its visit when a dying link still claimed a way.
