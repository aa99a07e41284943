# Backlogs wait outside the log, in a queue for each sender

**Decision.** A voter reads uploads ahead into a queue for each sender, and takes them into its log by weight (`replica/admit`). Clients' batches and carried files queue there too.
How much may be under way is a window that follows the primary's word on whether its draft has enough to decide. Nothing in the log passes anything else, unless [costly writes take turns](admission.md).

**Figure.** With 58 stand-in camps returning and 3,000 writes a second at the offices, the offices' p99 to a final result fell from 6.0, 1.9 and 4.7 s to 0.61, 0.70 and 0.97, and on a bad day from 5.0 to 1.5. Their aim is 0.5.
The rate did not change beyond the noise: 27,700, 48,200 and 32,900 a second before, and 44,600, 40,400 and 34,200 after; on a bad day 26,700 and 21,300. Those are 4efba9d2 and abb7527e in turns, on 12 cores of a full machine.
On a quiet machine with 8 cores a voter, and with that day's other changes (2cdd7f97), three runs had 80,000 a second, a p99 of 0.44 to 0.48 s and 9.1 to 9.5 µs under the lock. df787f13 had 33,000 to 51,000, 2.6 to 9.5 s and 18 to 22 µs.
Among six real camps that returned, the slowest first result took 2.5 s, and a camp that stayed had a p99 of 2.1 s, in one run. 027dbb4e had 2.8 and 2.1 s there. With the primary killed they were 2.9 and 2.5 s, and the offices' p99 0.95.

**We would undo** the reading ahead if voters were short of memory, since it takes up to 256 MB. We would let offices' writes pass backlogs in the log if their wait had to fall well below a quarter of a second.

## The problem

Four mechanisms held backlogs off. An admission left messages unread until their turn, a deferral read on during a failover, a turnstile let 16 batches in at a time, and ranges had a rule of their own. Three things were wrong with that.

- **All behind an unread message waited too:** a camp's status, its request for receipts, and its express copies.
- **Camps had equal turns.** With 57 backlogs of 20,000 and one of 200,000, the long one has sent a tenth when the others end. Its uplink then needs 8 s for the rest, less the megabyte that its connection holds, while the primary idles. That is reckoned.
- **The window was what had committed in 150 ms, plus the slack.** It couldn't tell a long queue from a slow commit. With stand-in camps the offices' p99 was between 2.6 and 7 s.

## Why outside the log

A write commits after all that its replica held. Sessions rely on that, since one write may stand for their earlier ones (`session.WroteAfter`). So whatever a voter has taken is ahead of its next client's write.
A prototype that let offices pass backlogs in the draft cut their p99 from 1.1 s to 0.74, but ignored this. To honour it there, each passed write would have to be parsed for what it alters, on the one core that is full.
Writes that wait outside the log are held by nobody, and can be passed for free. Each link's own order is kept, so no write passes one that its origin had seen.

## The window

These are single runs of `emberlab bench voters --history 20000 --missed 20000 --backlog 8000`, on 12 cores of a machine whose other 20 were full. The same build varied between 33,000 and 56,000 a second there, so only the waits say much.

| | commits a second | offices' p50, ms | p99 |
|-|-|-|-|
| the admission | 56,400 | 765 | 2,627 |
| queues, and still the commits of 150 ms plus the slack (b7500456) | 43,700; 51,000 | 844; 738 | 3,343; 1,796 |
| **the primary's word** (863807fd) | 48,100 | 324 | 1,044 |
| and [cheaper calls](#the-lock) (0b4a4445) | 43,600 | 273 | 951 |

We had expected the queues alone to shorten the wait. But a part took 300 to 650 ms from the log to its commit, and the primary had 16,000 writes drafted and up to 16,000 more waiting. We suspect the slack, which load raises and which then lets more in, but did not record it in those runs.
Now the primary says that it is *sated* while 2,048 writes wait for its draft. A voter's window shrinks by a quarter for each windowful that commits meanwhile, and otherwise grows by a quarter and 1,024. A part then took 150 to 250 ms, and the draft was 93 to 100% busy.

Only commits change the window, so it outlasts a failover. With the primary's office lost, the seconds around the loss had 48,000, 17,000 and 55,000 commits.

**Our first limit on a commit's time was too low.** The window also shrinks when commits are slow, which is all that there is to go by under a primary of 0.3.1. We set that at 400 ms. Then 58 real camps on virtual machines returned to three surviving voters, of which one had half its time stolen by its host.
Every commit waited for that one, the rate fell to 12,000 to 15,000, and the draft stood half idle. The limit is now a second, and twice as much may be drafted and proposed.

**We have not shown that this helps on real processes.** We gave one of five voters a single core in the rig, and lost the primary's office. Two runs before this change and the ration of replay had 10,400 and 9,900 a second, and two after had 10,200 and 17,400. The offices' medians were 2.6 and 14.8 s, and then 6.0 and 2.7.
We take it that such a voter is short of processor time and not just late, which no window mends. Only `admit.TestTheRateDoesNotFollowTheTimeThatACommitTakes` shows the case of delay alone.

## The weights

| | weight | why |
|-|-|-|
| A backlog | 1, and 1 more for each 24,576 writes, up to 8 | Long and short ones end nearer together. The cap bounds what a false claim gains. |
| Writes made in the last 30 s; a backlog that holds up an urgent write | 16 | Strict priority would let one member's flood of fresh stamps stop every backlog. |
| Up to 1,000 writes under way | needs no room | A camp that stayed never queues. |

Messages enter in parts of 1,024. Shorter ones would shorten the queue, but we expect the log to code worse where sites alternate often; we have not measured that. A queue's first part has 128, since a round of twenty camps at 1,024 each took a voter up to three seconds while its window was still small.
Voters' windows are not weighted, and their shares wander: in one run the primary's own camps had over half of the commits for five seconds. That costs no time in all.

## The lock

Clients took half of a follower's lock in the rig, at 1,000 writes a second for each voter.

| change | what it took before | |
|-|-|-|
| A voter weighs the clocks in reach at each tick, and not for each write | 41 µs a write among 58 camps, 6% of the lock | It also does so when a clock is told or set. |
| A call starts its wait for a commit in the step that asks for it | one of four turns at the lock | |
| Replay gets an eighth of a voter's time by the clock; [runs](a-slow-survivor.md#what-clients-cost-the-lock) have since taken the place of that | 23% of the lock in the rig, and 30 to 35% among the real camps | Its credit was counted work, and on slow cores replay took several times that. The view now rests on an older commit, for up to 0.5 s. In a test with slow replay its share fell from 31% to under 17%; we have no profile of real processes since. |
| A voter waits only once for a session's missing write | 500 ms for each later write of a client whose voter had died | It showed as 380 ms to a final result at an idle primary. |

With the first two, and others' work on applying and on waking links, the lock takes 10 to 12.6 µs a commit in the rig's quieter runs, against 18 before any of that. Applying is 35% of that, replay 23%, accepting 13%, and the scheduler with the tail 3%.

## What we left

| | measured | |
|-|-|-|
| Not saving peers' writes before they commit | Saving is 2.2 of the primary's 69 µs in a profile. Three runs without it took 60, 55 and 75 µs, against 66, 65 and 53. | After a crash a voter's own write could commit before one that it had held, which sessions rely on. |
| A fifth of the credit for replay | The lock took 11.7 to 14.9 µs, against 10.0 to 12.6. | No gain. |
| Sated at 1,024 writes | The offices' p99 was 700 to 990 ms, against 660 to 980. | No gain. |
| Deleting [sketches](the-ceiling.md#sketches) | In `bench ceiling` at 20,000 a second the p99 rose from 155, 162 and 155 ms to 236, 200 and 215. At 40,000 the median rose from 0.3 and 0.6 s to 2.6 and 3.1. | They stay. On a bad day at 20,000 the median was 0.15 and 0.29 s with them, and 0.49 and 0.71 without. But one run with them took 8.3 s, which we could not repeat or explain. |
| Deleting [the gathering of a flood](applying-in-runs.md) | A laptop took 6.0, 7.2 and 6.6 s for a million commits without it, against 6.1, 6.5 and 5.1. | It stays. |
| Deleting the turns of costly writes | | A write's cost is known only once it is decided, and one part of costly ones would hold everybody up for minutes. |
| Deleting [uploads in ranges](uploads-in-ranges.md) | | They are no scheduler: they spare two camps sending one backlog twice. A range whose turn has come now queues like all else. |

**So the code did not shrink.** The scheduler and what feeds it have about 510 lines, where the admission, the deferral and the turnstile had about 420.

## What stands in the way

The draft is the limit of the rate in the rig. An office's write waits for two round trips and two syncs, about 90 ms, then for 3,000 to 4,000 writes at the draft, and three or four times for a lock that is 70 to 80% busy by the clock.
Five voters can't have less than about 7,500 writes under way, in parts of 1,024. A follower then applied commits in the turn at the lock in which it answered the primary; [it no longer does](a-slow-survivor.md).
On [the virtual machines](where-the-time-goes.md), whose cores are half as fast, clients took a fifth of the primary's processor time, and its lock was 71% busy at 35,000 a second. Outside the lock, over a fifth of their cost was decoding session tokens, of which a client sends one for each request that overlapped.
