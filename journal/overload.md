# Load must not pass for failure

**Decision.** A replica waits longer for others while its own machine is late in running it, and says that it is busy while a step keeps it from its heartbeats. A voter is more patient with a disk that has proved slow. No thread runs at a lower priority.

**Figure.** Twenty camps that return among 600 replicas on one machine of 32 cores now settle, with one change of primary after the kill. At 28fc2a94 neither of two runs did. **It takes over three minutes, and 320 replicas take over 70 s,** so the promised 60 s are not shown at those sizes.

**We would undo** the patience with disks if real ones often hung just after being slow, since commits then wait for up to 50 s.

## The problem

With 19 replicas to a core, a step of 100 ms takes 2 s. A laptop doubts its hub after 1.5 s, and a voter its primary after 0.45. Each remedy then adds load. Laptops dial all their neighbours and the voters, and every new link is sent all the receipts again. An election throws the draft away, and the camps send their backlogs again.

## The rules

| rule | where | why |
|-|-|-|
| A link whose sender waits for the lock sends an empty message, for up to 5 s. | `peer/busy.go` | It tells a long step from a death, also where only the sender's machine is slow. 0.3.0 ignores that message. |
| Waits for peers get a slack of 16 times the timer's lateness beyond 10 ms, up to 4 s. | `replica/slack.go` | A collection, or the reader's own delays, can't be announced. One late tick counts for little, so a pause hardly slows the next failover. |
| Each term without a leader, after the first, lengthens the timeout. | `commit/election.go` | With syncs of up to 3 s, five simulated voters reached term 32 in a minute and elected nobody. |
| A sync that took over 0.25 s earns the disk eight times the excess. | `commit/unsaved.go` | Voters on shared storage stall together, and no successor does better. |
| The admission's limit on a commit's time gets the slack too. | `replica/admission.go` | If a commit takes longer than that, the window never opens. |
| A backlog's rebases rest by the time that they really take. | `replica/rebase.go` | "An eighth of a core" is more than such a replica gets. |

## The runs

```sh
emberlab bench settle SIZE --returning 20 --backlog 20000 --history 200000 --once --quick --stop-writes --kill-primary
```

Each run had a new seed, on a virtual machine of 32 threads and 128 GB that ran nothing else. "Office" is `--offices 2 --lose-office` in place of the kill. Every answer was right. We timed the rules in two sets, and not one by one.

| seconds to settle | 113 replicas | office | 320 replicas | office | 600 replicas |
|-|-|-|-|-|-|
| 28fc2a94, on other machines | 24, 24, 41 | | 55, 68 | | none of two |
| the first three rules, and no lower priority | 32.2 | 34.9, 35.2 | 83.2 | 80.6 | 265, in term 16 |
| all six (900deb88) | 28.6, 29.4 | 30.9 | 75.7 | 72.8 | 207, in term 4 |

The last three rules took a returning laptop's processor time from 17.9 s to 12.8 among 600 replicas, and from 9.3 to 7.5 among 320.

## The lower priority

A hub used to [decode a flood at a niceness of 7](who-waits-in-a-mass-return.md#a-flood-gives-way). With the first three rules and that thread, 107 replicas on three cores still collapsed. The servers' ticks came 2 to 3 s late while their laptops' did not, and the laptops ended some 3,800 links to each other in four minutes.
We take it that each collection waited for the slow thread. A camp had 100,000 commits after 165 s. Without the thread, and with dials spaced by the slack, it had 200,000 after 67 s. Those are single runs on a busy machine.

The thread did let the backlogs commit first where the primary shares its cores with the camps. They now commit last there, so the camps' own results come at the end of the return.

## Wrong guesses

- We took the elections for a matter of processors alone. With the first three rules 600 replicas still reached term 16, and the voters' logs said that their disks hung. A return writes 39 GB there, and 500 to 1,600 threads wait for the one disk.
- A smaller cluster on fewer cores shows the camps' part, but not the disk's. With 141 replicas on six cores, the code before these rules settled in 225 s with one election.
- A link's limit on silence used to start afresh whenever it changed. With a slack that changes at every tick, a dead link would have lived for ever.

## What is left

Among 600 replicas the laptops still ended 21,000 links to each other in one return. We have not traced what makes them look past their servers.
