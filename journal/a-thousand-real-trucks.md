# A thousand real lone replicas

**Figure.** In [the second run](#the-second-run), a thousand trucks had everything 87 s after their return, and final results again 3.0 s after the primary was killed. Their own results took 35 s where the target is 30, and a final result took 2.1 s at p99 where it is 1.
The sections before that one are of the first run.

## The question for more machines

Twelve cores are full at 40 to 60 real lone replicas, so one machine can run a thousand only as [stand-ins](a-thousand-sites.md), which apply nothing and have no clients.
With real ones, how long does a truck wait for a final result, how soon does it have them again when the primary is killed, and how long does a return of all take?
A truck takes a tenth of a core at 3,000 writes a second, so the smallest cluster that can tell has some 300 cores.

## The run

`emberlab bench trucks` ran once at 32ab0153, with 1,000 trucks on 40 machines and `leo` links. Three voters had 8 cores each, and each office's uplink was capped at 300 Mbit/s. The machines were shared, and the first voter's host withheld 1 to 3 of its cores. The model found all 2.2 million commits right.

| | measured | target |
|-|-|-|
| A final result at a truck | 0.37 s typically, and **7.9 s** at p99 | 1 s |
| The primary is killed: until all have finals again | **12.2 s** | 5 s |
| All return after 900,000 writes: own results | 18.2 s | 30 s |
| Then everything | **284 s**, and half at 116 | 1.3 times about 105 |

The 105 s are for 9 GB through what three uplinks have left beside the live log, which takes 220 Mbit/s by itself.

## Everything took 284 s, because one uplink stood idle

Two seconds into the return the first voter lagged by 1.6 s, and [sent its sites away](sharing-the-sites.md). It then sent 6 to 58 Mbit/s, while the other two were at their caps. Two uplinks need about 190 s.
It got no site back for 260 s. It rested for two minutes, then referred one site for its pace and so rested for two more, and trucks that were catching up were never evened out anyway. The last run with 2,000 stand-ins [showed the same](a-thousand-sites.md).

Trucks without a turn got 150 commits a second. That is as designed, and costs the last truck nothing while all uplinks are full.
The two busy voters offered 360 to 380 Mbit/s to a cap of 300, so a fifth of their packets were lost and sent again. We have not looked into that.

**The mend.** While any voter has trucks that wait for a turn, the voters keep those queues of one length, and apply no other rule. A voter takes its part 5 s after it has stopped lagging, without a rest.
That alone set off a round in which each voter lagged in turn, as hundreds of sites came to it at once. So a voter with over 128 sites now sends them away only once it has lagged for 10 s, in place of one.

These are single runs of `bench sites --sites 1000 --office-mbit 500`, with stand-ins. `--stall 6s` slows one voter to a tenth as they return. The machine's load rose from 200 to 460 meanwhile, so they show little more than where the sites ended.

| | stalled | sites at each voter in the end | own results, s | everything, over the floor |
|-|-|-|-|-|
| Before | yes | 497, 503, 0 | 26 | 1.83 |
| Even queues | yes | 256, 446, 298 | 28 | 1.56 |
| | yes | 373, 244, 383 | 43 | 2.12 |
| | no | 0, 498, 502 | 59 | 1.59 |
| And 10 s of lag | yes | 343, 322, 335 | 55 | 1.47 |
| | no | 333, 333, 334 | 26 | 1.29 |

In the run of 55 s the rig was a second late even before the return, so we can't say how much of that is the longer stay at a slow voter. No real trucks have run with either change.

## Finals took 12 s, because the slow voter led and then gave up its sites

| seconds after the kill | |
|-|-|
| 1.3 | The second voter is the primary, and loses that again within 0.5 s. |
| 2.5 | The slow first voter is. |
| 7.4 | It lags by 1.7 s, and sends its 500 sites to the only other voter. |
| 8.2 | It hands over. |

One voter then had all 1,000 trucks, which take about 280 Mbit/s of its 300. They fell behind, and one was still 57,000 commits short 24 s after the kill.
A voter with over 128 sites now keeps them if only one other is left. That removes the second half. The first is the election of a slow voter, and is not mended. The generator was also still late, as below.

## The p99 of 7.9 s is not traced to the voters

The generator sent its requests 6.3 s late at p99, and requests are timed from when they were due. Acknowledgements and reads, which a truck answers by itself, had the same 7.9 s. The voters' logs have no election and no broken link in those 40 s.
So the stall was at the generator or at the trucks' machines, and the record doesn't say which: its samples cover only the return. In the return the generator was 8 ms late, and the offices' p99 was 2 s.

The harness asks each voter for its status 50 times a second. With 1,000 trucks that took a fifth of a core under the primary's lock.

## What a second run would answer

Whether even queues bring everything within 137 s, and what a truck's p99 is when the generator keeps up. It should have samples from the start, and uplinks of 500 Mbit/s, since at 300 the live log alone nearly fills what is left after a loss.

## The second run

It ran once, at c5a3bec4 with both mends, as `bench trucks --size full --quick --seed 9410`. The model found all 1.6 million commits right.
The trucks shared 39 machines of 8 cores, 50 ms from the offices. Each machine had one link of 25 times `leo`'s rates, so no truck was capped by itself. A cut also parted the trucks of one machine. Each office's uplink had 500 Mbit/s, behind a queue of 50 ms.

Before the run we kept every core busy for 10 s, and left out one machine that lost 26% of that time to its host. The voters and the generator lost under 1%. **That foretold nothing:** in the run two voters lost 2 to 4.5 of their 8 cores for long spells.

| | first run, at 300 Mbit/s | second, at 500 | target |
|-|-|-|-|
| A final result at a truck, typically and at p99 | 0.37, 7.9 s | 0.29, **2.1 s** | 1 s |
| The primary is killed: until all have finals again | 12.2 s | 3.0 s | 5 s |
| All return: own results, of half and of the last | not recorded; 18.2 s | 11.5; **35.3 s** | 30 s |
| Everything, of half and of the last | 116; 284 s | 49.6; 87.1 s | |
| That over what the three uplinks need | 2.7 | **1.33** | 1.3 |

The voters sent 12.25 GB in the return, with the live log, the commit group's traffic and the packets' heads. That is 65 s of three uplinks. The first run's floor was reckoned from what the live log left, so the last row compares only roughly.

- **The queues stayed even.** Two uplinks carried 425 Mbit/s on average. The third carried 272, since its voter lost 2.5 cores on average, lagged twice, and sent next to nothing for 16 s. It then got its part back, which it had not in the first run.
- **Own results came later than in the first run.** The voters committed 30,000 to 55,000 a second for 14 s, and then about 10,000. By then two uplinks were near their cap, and the starved voter lost touch with the primary about a dozen times. A final result at an office took 0.9 s typically and 7.9 s at p99. We can't tell from one run how much of that is the cap and how much the host.
- **The post changed hands three times in the return,** once to the starved voter, 2.6 s after that had sent its sites away for lagging. A voter is judged by the time that a commit takes it, and one that has just shed its sites is quick.
- **The generator kept up,** and was 4 ms late at p99 on one core. So the first run's 7.9 s did not recur. The 2.1 s are the voters': the offices' own p99 was the same. In that half-minute the hosts withheld 0.4, 2.4 and 1.8 cores on average, and the primary handed over once for being slow. In the 10 s after the kill the p99 was 1.6 s. The median truck took 0.06 cores and 122 MB.

The order to kill reached the machines 3 s late, but the voter and the benchmark both acted on it within 25 ms of each other.
