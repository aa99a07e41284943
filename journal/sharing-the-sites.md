# Sharing the sites among the voters

**Decision.** Voters tell each other their loads, and decide which sites move (`topology/share.go`). A voter that lags far more than the rest says that it is *overloaded*, and all its sites turn to their standbys.
One that has too many sites, or feeds them far more slowly than another voter does, *refers* some to a voter that it names.

**Figure.** A voter that returns to 2,000 stand-in sites has its share again after about 15 s, of which 5 are its wait before it takes any. With a slow voter among three, 58 stand-in camps have the whole log after 10 to 12 s, where they took 23 to 27.

**We would undo** the comparison of paces if sites with thin links were seen to be moved for nothing. Each such move costs a site about a round trip.

## The problem

In [the return of 58 camps](where-the-time-goes.md#a-slow-survivor), one survivor had half of its processor withheld. Its camps got 1 to 2 Mbit/s of their 10, and coding and sending for them took time that the commit group was waiting for.
A site left a voter only if that fell silent, delivered under 32 KB in 20 s, or was 32,768 commits behind and had nothing more to give.

Shares came from a lot, and nothing evened them out. One survivor sent nearly twice as much as another. A voter that came back got no sites at all, since each site keeps its two links for as long as they work.

## Who decides

| | |
|-|-|
| Each site, from what its two voters advertise | It can't see the voter that has just returned, since it has no link to that. And all sites act on the same word at once, so each needs a lottery whose odds depend on numbers that only voters have. |
| Each site, by trying its standby when the download is slow | It can't tell its own link from its voter's without the trial. A camp on `thin` would try for ever, and in a mass return all would. |
| The primary assigns all sites | It needs a list of who is where, and is the voter with the least time to spare. |
| **Each voter, for its own sites** | Built. It knows which of them would lose nothing by moving, and how many are under way. |

We weighed these on paper, and built only the last. Its part at a site is small, so the stand-ins run the real `Policy` and `Router`.

## The three rules

**Lag.** A voter's lag is the age of the oldest commit that another voter has claimed and that it has yet to apply. It is overloaded once that has been over 0.5 s for a second, and three times the voters' median.
The median is what keeps sites still when all are slow. With a plain threshold both followers of three would send their sites to the primary, which has no lag by definition. The word holds for 10 s more, and the voter takes no referrals for two minutes. It also stops coding the log ahead.

This works only because a follower now acknowledges proposals before it applies them. Earlier, commits waited for a slow follower, and so it never lagged.

**Pace.** A voter whose uplink is thin doesn't lag. So each notes the most bytes a second that it has sent to any one site which was far behind. If another's is three times its own, it refers half of those sites, waits for them to go, and measures again.
It goes by the fastest site, since a slow one may have its own link or processor to blame. In the package's test, a voter with a starved processor gives up all 20 sites, and one whose uplink suits four gives up 10.

**Number.** A voter with two sites more than the mean, or a sixteenth if that is more, refers the excess, 128 at a time. It picks sites that have been up to date for 10 s.

**Trucks.** While lone replicas [wait for turns](a-thousand-sites.md) at any voter, the voters even out those queues in place of the last two rules. A voter with over 128 sites must lag for 10 s before they leave, and keeps them if only one other voter is left. [A run with real trucks](a-thousand-real-trucks.md) taught us both.

A referred site has had all that it sent commit, so it sends nothing twice. It dials the named voter, turns to it once that has answered, and then finds a new standby. If it can't reach that voter it stays, and is not asked again for ten minutes.
A site that leaves an overloaded voter does send again what had not reached the standby. That is wanted, since those writes were waiting at the slow one.

## What leaving a slow voter gains

These are three runs of each, in turns, of `bench voters --history 20000 --missed 20000 --backlog 8000 --link geo --withhold voter-3=80`, on 12 cores of a busy machine. One build had the rules of lag and pace switched off.

| | the last camp has the log, s | the slow voter has it too, s | offices' p99, s |
|-|-|-|-|
| Sites stay | 23.4, 24.1, 27.0 | 26.4, 26.2, 30.1 | 19, 20, 22 |
| They leave | 9.7, 11.2, 12.5 | 19.7, 20.9, 24.2 | 16, 18, 21 |

The offices' figure is that of the slow voter's own clients, who stay.

## Wrong guesses

Both paces were at first the best of the last 10 s. When all voters slowed down together, the first whose memory ran out saw the others as three times faster, and sent all 20 sites away. The same would have moved a mass return's slowest camp, just when it alone decides the time to settle.
Another voter's pace now counts for only 5 s.

At first any site that was nearly up to date could be moved for evenness. In a return of 58 camps that moved four in the last seconds, when a round trip counts most. Hence the 10 s.

## What is left

- A site that is the only one behind has nobody to be compared with. It leaves a voter that lags, but not one that only has a thin uplink.
- Shares are even by voter. Two voters in one office take twice the uplink of an office with one.
- Camps that are catching up are not evened out, since each would begin a new span at its new voter, which costs that up to a second of coding. So with capped uplinks, a voter that lags for a moment in a return of camps leaves its office's uplink unused.

## A stalled voter cost other camps a round trip

`TestStalledPeerCostsOthersNothing` failed after an unrelated change had moved its timing. A paused voter's camp came to a voter that had two, which then sent one of those away to even the shares. That camp's results were 0.55 s late for a moment, and six other seeds didn't show it.
A voter now sends its latest comers away first, and keeps one site more than the mean. The first change alone was not enough, since it shed two sites of three.
