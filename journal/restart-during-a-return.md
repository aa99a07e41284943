# A restart during a return

**Decision.** A replica that restarts serves no reads until it has caught up with the peers that it can reach, even in the middle of a long return.
It takes writes meanwhile, and answers them as `pending`. A laptop with a sound folder has caught up with a neighbour once it has [what that serves](bugs/a-restarted-laptop-refused-what-its-server-served.md).
Unlike the shortcut below, that ends no wait for any other peer, so a stolen laptop's word gains nothing.

**Figure.** On the first core, a camp whose server crashed in mid-return refused 9 of 261 and 14 of 247 reads, in the two runs with cores to spare.
Acknowledgements took 121 to 373 ms at p99, which missed the target of 100.

**We would undo** it if a replica could tell that its disk is current without taking a laptop's word.

**What is gone.** The pinned views that this entry mentions are gone. Commit 3a356a2 is the last that has them. Commit ab6db5a has the shortcut that we took out.

## The problem

With `settle --crash-server` the returning camp refused 12 of 249 reads, and its acknowledgements took 491 ms at p99.
We logged every slow request with what it was waiting for, and every long hold of the lock. **Unless the machine was saturated, nearly all of it happened at the restarted server.**
We had suspected the laptop that takes the uplink, and sessions that named what only the dead server had. Neither showed on a machine with cores to spare.

| the server, with 200,000 tentative writes | for about | writes | reads |
|-|-|-|-|
| has bound its port, and opens its folder | 0.45 s, inferred from the slowest acknowledgements | wait | wait |
| loads its history | 0.5 s | `pending` | wait |
| moves the writes into its tail, under the lock | 0.15 s | wait | wait |
| replays them | 0.8 s | **waited for their results; now `pending`** | wait |
| catches up with all that its peers know to be on its way | the rest of the return | answered | wait 2 s, **and are refused** |

## Acknowledgements

A replica that is still starting no longer makes a write wait for the replay of more than 32,768 others. Alternating runs of
`settle --size small --history 300000 --crash-server`, with the logging, on a machine that others were using:

| seed | ack p99 before | after | reads refused before | after | busy cores of 32 |
|-|-|-|-|-|-|
| 8306 | 425 | 121 | 14 of 249 | 14 of 247 | 21; 12 |
| 8307 | 407 | 373 | 13 of 228 | 44 of 422 | 13; **28** |
| 8308 | 390 | 190 | 9 of 263 | 9 of 261 | 13; 14 |

**That still misses 100 ms.** The twelfth-slowest write decides the figure, and the first and third steps above hold up about a dozen.
Sizing the tail's index beforehand didn't shorten the third. We weighed binding the port last, so that clients turn to a neighbour at once. But one that has no other replica would then be refused instead of waiting.

## Reads

**Built and taken out** (`ab6db5a`): a replica that starts in a camp whose views are pinned waits only for what its neighbours show.

| seed | reads refused without it | with it | from loaded to serving, s: without | with | busy cores |
|-|-|-|-|-|-|
| 8301 | 106 of 757 | 17 of 529 | 15.7 | 1.5 | 32; 29 |
| 8302 | 18 of 246 | 0 of 247 | 4.4 | 0.8 | 14; 18 |
| 8303 | 20 of 355 | 7 of 303 | 5.4 | 1.1 | 28; 24 |

But a replica can't tell whether its disk is old, and the rule is
that it catches up with the peers that it can reach before it answers. That server could reach a voter, and a stolen laptop's word would have been enough to make it serve early.
So its reads are still refused, with 503, while the camp's laptops answer theirs. On a `thin` link that would last minutes. At first it held for a laptop that restarts too.

A laptop's read also waits if its client has just made a write at the server that is loading, which has no links yet. P5 demands that. On a saturated machine some of these were refused, as were reads at laptops that lagged their hub.

## The rule had holes of its own

Having kept the rule, we had it checked: servers were restarted at several moments of a return, and each first read was compared with what the voters had before the start.
In 4 of 12 tries on `geo` the server answered after 2 s, 300,000 commits behind. The bug was older than any of the above.

A start can't wait for a target that moves 3,000 times a second, so each link fixes one when it opens. The server's link to its laptop had opened while the camp was still cut off.
Then the laptop found a voter and became the server's parent, and a parent that serves reads counts as proof of having asked. The target was still the old one.

The first fix raised the target when a peer finds the primary. A review found three more ways to the same end, so it now also rises when a peer learns of over 32,768 commits at once, reads wait for
any peer that has connected and not yet answered, and only a laptop takes a cut-off neighbour's word that there is nobody better. Waiting until the replica is level with its horizon was weighed:
on a thin link that would add minutes, and under thrash it might never end.
