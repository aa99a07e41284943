# Uploads in ranges

**Decision.** Peers that hold the same backlog offer it range by range, and skip what is coming from others. A range that arrives out of turn names all that it has passed, and waits for that in the receiver's memory.
Among voters the primary does both jobs. No sender relies on another: it keeps each range until the receiver holds it, and sends it after 10 s in any case.

**Figure.** Two camps on `geo` sent 19 MB in 44.7 s of simulated time, and 1.05 times over. It had taken 78.6 s, and twice the bytes. Two full links need 38.5 s and a handshake.

**We would undo** it if laptops stopped carrying backlogs between camps. The turns that it replaced within a site (`replica/intake.go`, last in 2e7a3339) were a tenth of the code.

## The problem

A laptop that moves leaves two camps with one backlog, and each must send it in order. That is [backlog-3](bugs/camps-with-one-backlog-each-send-all-of-it.md), which failed four long fault runs.
An earlier attempt let one camp leap ahead, and lost what it had set aside with each link.

| weighed, and not built | |
|-|-|
| One camp sends from the end | Half of the backlog then commits in the last moment, and all its results must come down afterwards. The primary would also hold that half in memory. |
| Fixed lanes, by a hash of the range | It needs no answers, but the slowest link sets the pace, and camps whose tails differ cut different ranges. |
| Each voter answers offers, and tells the others | Two camps at the same place ask within the 30 ms between offices too often. |
| Always wait for an answer | An ordinary return would pay a round trip and about 1% of its bytes. It sends only one span of each message, some 30 bytes, and waits once an answer shows company. |

## What we tried

These are single runs of `sim.TestCampsShareABacklogWhateverTheirLinksDo`. Each gives the seconds until the last write had committed, and the bytes sent up as a multiple of the backlog. One link takes 77 s for it.

| | no ranges | first form (d76bd6ce) | an idle link sends the last range | the primary keeps the ranges | a sender remembers its company |
|-|-|-|-|-|-|
| two camps on `geo` | 78.6; 2.00 | 45.9; 1.08 | | | 44.7; 1.05 |
| four on `thin` | 79.8; 4.00 | 43.5; 1.84 | 34.5; 1.39 | 35.3; 1.42 | 35.3; 1.42 |
| `thin` beside `geo` | | 78.7; 1.04 | | | 78.7; 1.04 |
| one of two is cut off after 20 s | | 73.8; 1.10 | 74.1; 1.09 | 74.1; 1.09 | 74.1; 1.09 |
| spells of 20 s | 133; 2.13 | 100; 1.42 | 101; 1.42 | 101; 1.41 | 76; 1.17 |
| spells of 17 s, of which one camp has 8 | 146; 1.52 | **176**; 1.65 | **177**; 1.64 | **177**; 1.62 | 141; 1.23 |

The last row is the one that sank the earlier attempt, and our first form failed it too. We guessed that ranges were stranded at a voter to which the next link did not lead, and gathered them at the primary. That gained nothing by itself.
A trace showed the cause: each new link sent four messages before its first answer came, and those were mostly ranges that had arrived in the last spell. Now a replica that has had company in the last 5 minutes asks first.
We kept the ranges at the primary, since only then does its answer know of them.

**That step also broke the order of writes,** in one of eight seeds of `sim.TestASharedBacklogKeepsItsOrderThroughFaults`. The primary took a voter that had passed a range on to hold its writes.
When that voter became the primary, it was sent later writes without them. It was never released.

A `thin` link beside a `geo` one adds nothing, where it could add a fifth. Four camps take 35 s where 22 is the floor, since each spends about 5 s on its handshake and on repeats before it knows of the others.

With real processes, two camps shared 200,000 writes of 10.7 MB, in single runs on a busy machine. On `leo` they took 6.7 s and sent 13.9 MB, against 9.4 s and 21.5 MB without ranges.
On `geo` they took 27.2 s and sent 12.3 MB, where one link needs 43 s. [A 30-minute fault run](fault-runs.md#the-eighth-run-of-30-minutes) then found uplinks that stood idle.

Within a site, sixteen laptops now send a returning server exactly 24,000 writes for a backlog of 24,000, all at once. In turns they were allowed a quarter more.

## The costs

Any member can keep 32 MB in a peer's memory for 5 minutes. It could already park more than that. A neighbour that died after an offer at first delayed its range by 2.5 s. Its offers now end with its link (21005fef).
