# A handover and an election wait for their answers

**Decision.** A handover, a vote and a clean stop go on for as long as the voters that they need still answer, up to a bound that grows with the slowest disk. None of them has to fit into the election timeout. A voter whose disk is slow counts as caught up if it lags by no more than that disk's wait.

**Figure.** The group's test stops each voter, and hands over to each, under every primary, with each disk slow in turn, and over round trips of 0.6 and 1.4 s. Before, 260 of 656 such scenes failed. Now every handover takes one term. On real processes with dark camps, a restart of the primary paused commits for 4 to 6 s beside syncs of 1 or 2 s, and for 5 s over a round trip of 0.6 s with two single voters, whose downtime that includes. Before, they stopped until the camps returned.

**We would undo** it if voters often failed in the middle of an election while they still sent reports. The others then wait up to 3 s, where they waited 0.75.

## The fixed times

A tester (a model) found the first two. The rest showed in the group's test, or by reading.

| a sync or a round trip had to fit into | now |
|-|-|
| 450 ms, for the heir to acknowledge the last entry | It has 3 s and two of its disk's waits. The primary leads on as soon as the heir is silent for 450 ms. |
| 1.5 s without a primary, after which a stop gave up | That counts only while the voters that report could not elect one. |
| The same 450 ms, for the heir's request for votes to come back | The primary makes no entries for 2 s more. One entry would cost the heir the election. |
| 450 to 750 ms, for the votes | A candidate waits while those that report, and have not refused, could elect it. A voter that has voted waits while its candidate reports. Both have 3 s and two waits of the slowest disk. |
| 450 ms, for the answers to a new leader's first heartbeat | A vote counts as an answer for 2 s. No leader could otherwise keep its post over a round trip above 450 ms. |
| 1 to 2 s of lag, for a voter to count as caught up | Its disk's wait is added. That replaces the special case for [a restart beside a slow disk](a-slow-survivor.md#a-restart-beside-a-slow-disk), and also serves heirs and absent voters. |
| 10 or 20 s for the whole stop | It has 10 s and eight waits, up to a minute. The disk is judged again every 10 s, since an idle one has yet to show that it is slow. |

## Options

| | |
|-|-|
| Doubling the window after each failure | Each failed try pauses commits for nothing, and an election's back-off already showed that: a failover beside a disk of 2 s took three terms and 13 s. It now takes one. |
| Timeouts from measured round trips | Followers don't measure each other, and a disk's time changes faster than it is measured. Voters without a primary already report every 50 ms, which says all that is needed. |
| An heir that campaigns before its disk has the log | It would save one sync of four. The primary would have to know that its entries were accepted without an acknowledgement. |

## Wrong guesses

- We took any response in the candidate's term for an answer. A slow voter's late pre-vote looks just like that, so the candidate gave up at once. Only a refusal counts now.
- Waiting for the votes was not enough. A slow voter's own pre-vote and its answer to another's leave with the same sync, so the two became candidates together and split the vote. A voter now campaigns only once its disk has caught up.

## Slow disks and slow processors

Once handovers to a slow disk worked, the post could have gone back and forth: away from the slow disk, and back to its faster processors. A voter with a slow disk is therefore no heir for the sake of pace. One that has handed over because of its disk gives a very bad pace for a minute, since leading may be what slowed that disk. Release 0.4.0 heeds that pace too.

A primary also hands over when a single entry has waited 5 s for its own disk, and the others had it four times sooner. So a disk that hangs after a slow spell no longer keeps the post for up to 50 s, unless commits need that voter anyway.

## Costs

- A handover to a voter that answers heartbeats but saves nothing pauses commits for 3 s, where it took 0.45.
- An absent voter whose disk waits under 5 s now counts again under load. If it is its office's only voter, commits then go at its pace, as they did before it left.
- Reports have one more optional field. No rule of safety has changed, and so neither have the models.
