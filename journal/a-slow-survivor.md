# A slow voter lags, and holds no commit up

**Decision.** A voter acknowledges a proposal once its disk has it, however far behind it is in applying, up to 1,024 proposals (`commit/applier.go`). It applies a flood in runs, which the group's messages pass, and spaces those by what replaying its own writes costs (`replica/applying.go`).
Voters compare the time that a commit takes them, and a much slower one doesn't lead (`commit/pace.go`). Its sites [leave it](sharing-the-sites.md).

**Figure.** Five voters lost the primary's office, and one survivor had about a third of its time. A return ran at 11,000 to 14,000 commits a second before. With half as many clients it now runs at 30,000 to 43,000, and at 22,000 to 26,000 if voters apply at once.
Among 58 real camps, with 2.2 of a survivor's 8 cores withheld, the rate after the loss was 55,000 to 80,000 from the seventh second on. A final result at an office took 0.26 s typically and 2.0 s at p99, where it had taken 3.3 to 16 s and 13 to 28. That run had much else that was new, and the aim of 0.5 s is missed.

**We would undo** the lagging if a slow voter's own clients mattered more than everybody else's, since they now wait for its lag. A voter must still apply everything before a return counts as settled.

## The problem

With three survivors of five, every commit needs them all. A follower applied a block in the step in which it learnt of its commit, and the next proposal waited behind that on the same link. So the rate was that at which [the slowest one applied](where-the-time-goes.md#a-slow-survivor) in what its clients left of its lock.

`emberlab bench voters --withhold voter-5=60` stops a voter for that share of every 20 ms. Fewer cores would not do: the lock is one thread, and a host that withholds time slows that too.
All runs here had 12 cores of a machine whose load was 60 to 220, and the same build varied by a third. The holder of a lock was off its core half of the time, so they overstate every wait. We mostly went by a line a second from each voter, with the time of each kind of step.

## Acknowledging ahead of applying

| option | |
|-|-|
| The group under a lock of its own | It asks its host a dozen things in every step, and the replica asks it as many. The simulation would have to interleave the two. |
| Two of the three survivors as a quorum | A commit would then have two copies, where users are promised a majority of five. |
| **The host may put a committed proposal off** | The group's steps stay under the one lock, but take 20 to 40 ms of each second where they took 400. They wait for at most one block. |

No rule of the group changes, so neither do the models. A voter could always hold committed entries that it had not applied, as after any start. The group's random faults now also run with hosts that lag, and so do two seeds in five of the simulation.

By itself this took the rate beside the slow voter from 11,000 and 14,000 a second to 38,000, while the others had backlogs. But the return took as long, 41 s, because a third of the camps' writes waited at the slow voter, whose window moves only as it applies. It pays only together with moving its sites.
These runs have that and all that follows, in turns with the same build made to apply at once. The slow voter had 35% of three cores, and the offices wrote 1,500 times a second. The rate is over the whole return, with its start and its failover.

| | applying at once | lagging |
|-|-|-|
| Commits a second | 22,300; 26,100; 25,600 | 29,800; 43,000; 33,200 |
| The offices' p50 to a final result, s | 1.1; 1.2; 1.1 | 0.57; 0.45; 0.53 |
| Their p99 | 18.7; 14.8; 20.3 | 7.4; 2.7; 6.2 |

Earlier runs gave 21,500 and 20,600 against 44,600, 34,100, 35,600 and 28,700. Four more never ended, through a fault of the stand-ins. In one of those, with half of its time, the voter that applied at once kept up with 40,000 to 50,000 a second.

**An acknowledgement still waits for the history's sync,** which also has the segments and bodies of earlier commits. A log of its own would be a new stored format. Twice as many bytes may be under way in place of that, unless a link is the limit; we have no figure for that change.

## Who leads

All voters apply the same commits, so the time that one takes by the clock compares their machines, withheld time included. A voter that is outpaced by five to three campaigns 250 ms late. If it has the longest log it is elected all the same, and then hands over, which took 0.17 s.

- **We first forgot the pace after half a second without commits,** which is just what an election is. So among the real camps the slow voter led for 2.6 s.
- **Leading may be what slows a voter,** as when its lanes share its cores. So one that has handed over gives its pace as the primary for a minute, and the post can go round only once. On a bad day among the real camps it moved twice in 4 s, for about 0.15 s each.

**The slow survivor also put the election off.** A voter whose timer is late allows up to 4 s more before it gives up its primary, and ignores candidates until then. One failover took 6 s. Now it does without that once it has read another voter's reports of having no primary for 225 ms, since it would have read a heartbeat too. The group's test of that went from 4.6 s to under 1.5.

## What clients cost the lock

The bench moves all the lost office's clients to one voter, which then has 1,800 writes and 360 reads a second. That voter decided the offices' p99 in every run, slow or not. We had blamed the replay after each block. That was an eighth of the lock, and these were worse:

| | what it cost | now |
|-|-|-|
| **A view that stayed behind for 5 to 10 s.** A failover left thousands of own writes, which began a rebase. That used up the ration for replay, and the ration then forbade showing the head, though the tail was short again. | Every final result there waited. | The ration is gone. A voter shows the head whenever its own tail is short. |
| **Calls that tried again at every write.** A session whose write has died with its voter lacks it for good, and each of its reads waits 2 s. | 7,000 to 15,000 steps a second, or a third of the lock | They wait for the commits that they lack, and try twice a second. |
| **A final result decoded its whole segment,** since a flood keeps none decoded. | 7% of the lock on the virtual machines | A block's own commits are kept for as long as a call waits. |
| **Clients had at most half of the lock.** | At a primary they queued for 6 to 10 s while the flood went on. | A turn lasts as long as its first call has waited, up to 100 ms. |

**Runs take the place of the ration.** It kept the view on an older commit, so each block was applied to a fork. Now applying rests for twelve times as long as the last replay took, and the view stays on the head. In the rig a voter with 600 writes a second went from 50 to 120 ms of replay a second to 20 to 70.
Our first runs had a fixed length of 40 ms. A voter that lagged then spent 40% of its lock on replaying 1,800 writes between them, so a run now lasts eight replays.

Outside the lock, joining six session tokens took 74 KB and now takes 32. A voter signs each message of its clients' writes, which was 3% of its time, and when busy sends one in 10 ms in place of 2. Uploads are decoded on a quarter of its cores, so that the group's goroutines queue behind fewer. We timed neither of the last two by itself.

On the virtual machines a follower's lock took 12 to 16 µs a commit over all profiled seconds, where it had taken 24. Its clients kept it 15 to 40% busy.

## What we left

| | why |
|-|-|
| Keeping a tentative result while its effects still fit, without the rules | Replay would take a third. But a result states whole rows, so a reader could see one that a commit has since changed. |
| Not saving peers' writes | It is 2% of a primary's time. Before any write of a client that may rest on one, it must be saved after all. Without a primary that is every write. |
| Sated at 4,096 writes, and not 2,048 | The draft's queue is empty 5 to 16% of the time, and 0 to 3% with 6,144. But no rate moved beyond the noise, and fresh writes have more ahead of them. Both sides of the table above had 4,096. |
| Slowing backlogs for a voter that lags | That bounds its clients' wait, and lets it set the rate again. |
| The scheduler in place of turns, and of the intake | [As before](one-scheduler.md#what-we-left). A follower doesn't even learn what a write has cost, and it is followers that take most writes in. |

## A restart beside a slow disk

With syncs of 2 s at one of an office's two voters, restarting the other office's only voter cost 20 to 30 s. It asks to [become absent](clean-stops.md) first, which needs both the others to be fit. But a slow disk is always seconds behind while commits go on without it. So the voter waited its 10 s, and stopped as if it had crashed.
A voter that says that its disk is slow now counts for that. In the group's tests leaving then takes 5 to 14 s, so the voter allows 20, and commits pause for at most 5.

## What stands in the way

- **A failover takes 0.8 s,** and the writes that gathered take a second more. That is over 1% of a return's requests, so their p99 can't be 0.5 s.
- **One lock.** At 60,000 commits a second, applying takes 25 to 40% of it, and 2,000 requests a second as much again. A voter with half of its time withheld has no room for both. In the rig its clients then waited up to 20 s. Only answering them on another thread than that which applies would lift that, and those would need a snapshot for each run.
- **The primary's link.** Among the real camps the rate stood at 32,000 for 6 s after the loss, with half of the draft idle. Its proposals went as columns, so their link was the limit, and its machine sent a flat 280 Mbit/s, mostly to camps.
