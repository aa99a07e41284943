# The mass returns of 0.4.0

**Decision.** A camp's source sends the receipts that an urgent write waits for, however near the log is. A voter gives a backlog more weight as soon as it finds in it an urgent write that has no express copy. We left the dip after a lost office and the offices' p99 as they are.

**Figure.** At dac5a20d, 58 camps settled in **31.5, 30.8 and 38.2 s, so all three runs missed the target of 30.** Nine in ten camps took 25.1, 26.8 and 29.0 s. With 16 laptops in each camp they took **67.8 s,** and the requirements' own test **33.0 s.** The model found every answer right in all five.
With one seed, a queued urgent booking took 19.2 s before the mends, and 3.1 and 5.3 s after them. The target of 3 s for every urgent booking is still missed.

**We would undo** the weight if so many camps had such a write that it told none apart.

## The questions for more machines

1. **Where do an urgent booking, a commit and an office's write wait when 58 real camps lose an office?** The stand-ins make no urgent bookings and apply nothing, and one machine has too few cores for more than a few real camps. One traced run on 64 machines is to tell.
2. **Do 58 camps settle in 30 s** on the release's code, in each of three runs on new seeds? What does a camp that stayed wait meanwhile?
3. **Do 991 replicas,** with 16 laptops and 8 cores in each camp? Do the requirements' 600, on the same machines?
4. **Do a thousand real trucks** meet their targets, now that [two causes](a-thousand-real-trucks.md) are mended? That entry has the answer.
5. **Why do some express copies still take 3 to 6 s?** This came up after the mends. One more traced run is to tell whether those are at fault.

## The traced run

One machine didn't show the waits. Four real camps that lost an office had no urgent booking over 3.5 s, and the stand-ins make none.
So 58 camps ran once [as before](where-the-time-goes.md#the-method), on the code of 7dbed3d3, with seed 9401, profiles and no model. That build logged each express copy at each hop, and four times a second each voter's queues and the time under its lock. Six camps made an urgent booking each second, in place of one.

They settled in 27.9 s. The post had gone to the one voter of the third office by then, so only that voter was lost, and 0.9 s late. Of the four survivors, one had 2.5 of its 8 cores withheld.

### Urgent bookings

We suspected the bookings that are sent as the large camp's voter is lost. **That was wrong.** Every express copy that we followed had committed within a second. Of 186 bookings, 13 took over 3 s, for these reasons:

| | how many | they took | now |
|-|-|-|-|
| It was made as the link returned, which takes 2 s to open. | 1 | 3.0 s | As it was. |
| **The camp's standby was lost.** A source sends no receipts once the log is [less than 6 s behind](end-of-a-return.md), so the result came with the log. We followed the slowest four. | 6 | 3.0 to 5.2 s | The source sends an express copy's receipt too. |
| **The express copy was declined, behind 20,000 writes.** The ordinary copy committed after 1.8 to 5.6 s. For the same reason, its result then took up to 5.1 s more. | 4 | 3.3 to 10.2 s | Its stream's receipts go ahead, up to that write. |
| **It was answered `queued`, behind 20,000 writes.** Only a decline told the voters that somebody was waiting, so this backlog took its turn with all others. | 1 | 19.2 s | A voter reads ahead, and so finds the write in its queue. It then treats it as declined. |
| It was declined, behind 200,000 writes. | 1 | 20.7 s | Not mended. |

**The benchmark had hidden the cause.** It asked a voter for the committed request, to see which copy that was, and took an error for "the express copy". A voter keeps 200,000 requests, which are three seconds of a flood. So two of the five declined bookings were reported as having gone ahead. The earlier runs' "15.9 s, not queued" was probably such a one, but their reports are gone.
The benchmark now goes by its audit of the log, and lists each booking. Its question had also cost the voter that it asked 5 to 12% of its lock's time in this run, which had six times as many.

The mends are in 5bd8d56f. We didn't send all of such a camp's receipts, which for the large camp are 2 MB and the work that the 6 s rule saves. Nor did we add a field to say "queued": the ordinary copy of a book or an amend has a mark already. A queued cancel or release has none, and still waits like any other write.

In the test of the scheduler, two other camps now get 5,120 writes in while 8,192 clear the way for an urgent one. Before, they got 16,384. We tried to time the mends on one machine, with six real camps. Its load was over 130 and the generator ran 10 s late, so we stopped after one run of each build, and both are void.

**The large camp's limit** is its voter's share. Weights count only within one voter's window, so the camp got about 13,000 of the primary's 60,000 commits a second. A window that grew at the others' cost might bring the 20 s to 7, and the camp's uplink needs 8.5 s from the start of the return in any case.
We left that. With an urgent write at every voter, all windows would grow and every office would wait, and one stolen laptop could take most of the primary. Only [not waiting](urgent-books-take-what-is-free.md) can meet 3 s: rules that skip the units which the backlog breaks would spare three in four of these bookings, and need a new rules level.

### The dip after the loss

The voters made 16,000, 57,000, 39,000 and 48,000 commits in the four seconds from the loss, and 63,000 a second after that. So it cost 1.5 s.

- **0.7 s are the election.** The others noticed the silence after 0.5 s, and had a primary 0.16 s later.
- **The rest is the new primary's processor.** Its draft had writes waiting nearly throughout, and no window or link held it up. Its machine had 6.8 of 8 cores busy, against 5.3 later.
- **Coding the log for camps took it 0.9 to 1.2 cores** in those seconds, and 0.2 to 0.25 afterwards. The other survivors showed the same. Camps reach the end of what was [coded ahead](coding-the-log-once.md#coding-ahead) at about the tenth second, and then want the flood's commits at twice the rate at which those were made. We take it that the lost voter's camps add to that, since one that comes in the middle of a span begins its own.

To hold that coding back at a primary would gain half a second at most, and delay its camps' downloads. We left it. More cores at the offices would lift it.

### The offices' p99

It was 4.4 s over the whole return. By the second in which a booking was due:

| seconds | p99 | why |
|-|-|-|
| 6 to 9, and 12 to 16 | 0.45 to 0.8 s | Nothing is wrong. About 9,000 writes are ahead in the draft, which is 0.15 s, and a follower applies in runs. |
| 10 and 11 | 1.6 and 1.2 s | The election, and the writes that gathered in it. |
| 1 to 5, and 17 to 26 | 1.1 to 5.4 s | **One voter lagged** by up to 165 proposals, while its host withheld up to 3.9 cores. Its lock was busy all of the time by the clock: about half for clients, and the rest for applying. In the second spell it also had the lost voter's clients. |

The election alone touches over 2% of a return's bookings, so the p99 can't be 0.5 s while an office is lost in it. The lagging voter had no camps left to shed. In its profile, applying took 40% of the lock's processor time, accepting writes 20% and replaying them 15%.
[As before](a-slow-survivor.md#what-stands-in-the-way), only answering clients on another thread than that which applies would lift that, or sending a lagging voter's clients elsewhere. Neither is a small change.

## Choosing the machines

We fixed this before the runs. A few more machines are started than are needed. Each measures the time that its host withholds, for 8 s with every core busy and for 8 s with each core sleeping often. Those with the least are kept, for all runs of that set. No run is dropped or repeated.

Of 7 machines for voters, 63 for camps and 2 for the generator, we kept 5, 58 and 1. The worst camp that we kept had lost 16 points in the two probes together, and the worst that we left out 33. For the camps of 8 cores those were 58 and 79, of 61 machines. The earlier runs had no such choice. It helped little, since what a host withholds changes from minute to minute.

## 58 camps

The method is [as before](where-the-time-goes.md#the-method), with the seeds 9421 to 9423. Seconds until half of the camps, nine in ten, and the last had finished each phase:

| dac5a20d | first | second | third | the limit |
|-|-|-|-|-|
| Linked | 2.0, 2.1, 2.8 | 2.0, 2.1, 2.3 | 2.0, 2.2, 2.7 | 1.2 |
| Has the million missed commits | 11, 12, 18 | 11, 13, 15 | 12, 16, 19 | 9 |
| Its backlog has committed | 20, 22, 22 | 24, 25, 26 | 20, 27, 28 | 2.5, or 10 for the large camp |
| Its crews have their last result | 22, 23, 27 | 24, 26, 27 | 21, 28, 30 | 0.3 more |
| **Settled** | **23.2, 25.1, 31.5** | **26.3, 26.8, 30.8** | **28.1, 29.0, 38.2** | **about 21** |
| The last camp but one | 27.6 | 27.8 | 31.7 | |

| | first | second | third | target |
|-|-|-|-|-|
| Voters in the lost office | 1 | 2 | 2 | |
| A final result at an office, typical and p99 | 0.18, 0.90 s | 0.24, 1.06 s | 0.31, 5.0 s | 0.5 s |
| p99 of acknowledgements; of reads, in returning camps | 141; 159 ms | 143; 227 ms | 126; 131 ms | 50 ms |
| The slowest express copy; booking that was declined or queued | 2.7; 10.3 s | 3.4 s; none | 4.9; 9.8 s | 3 s |
| The first result | 3.1 s | 3.1 s | 3.1 s | 3 s |
| The longest gap between commits | 0.65 s | 0.76 s | 1.56 s | |
| Cores withheld from each surviving voter, of 8 | 1.7, 0.3, 1.5, 0.1 | 0.3, 0.5, 1.4 | 0.9, 1.3, 2.0 | |
| Cores withheld from the median camp; the three worst, of 2 | 0.02; 0.68, 0.31, 0.26 | 0.03; 0.58, 0.28, 0.19 | 0.02; 0.44, 0.37, 0.34 | |
| The last camp: cores computing; withheld | 1.04; 0.68 | 1.16; 0.58 | 1.42; 0.29 | |

- **In the first two runs one camp missed the target,** and it was the one from which its host withheld most. In the third, three did. The last of those had a slow machine, which took 54 processor-seconds where the median took 33.
- **In the third run the commits stalled from the 22nd second to the 29th,** at 0 to 38,000 a second. All three survivors were needed, and their hosts withheld 4 cores between them. We have no trace of that run. The generator ran 0.8 s late at p99, and the offices' figure includes that.
- **Nothing here shows a change in the time to settle** since 34761590, which took 28.9, 51.2 and 33.8 s on other machines. Nine in ten camps took 25.0 to 25.6 s then. Only a cheaper commit at a camp would leave enough slack for such hosts.

The three runs for urgent bookings took 27.9, 27.5 and 29.4 s. They share a seed, had no model and made six times as many urgent bookings, so they don't count toward the target.

### Camps that stayed

One more run had two further camps that stayed linked, with seed 9424 and no model. The benchmark gives camps 85% of the live load, so those two took 2,550 writes a second between them, on 2 cores each. Their cores were 80 to 95% busy.

**A final result took them 2.6 s typically and 7.7 s at p99,** where the target is 3. One of them served the camps' backlogs only after **61.8 s,** which is therefore that run's time to settle. It showed one old commit until then, which is about the minute for which a view waits out a return. We have not traced it further.
The 58 returning camps settled in 25.8 s. With 450 writes a second at the offices, their p99 was 0.48 s, but over all 62 s. One voter was lost.

## 991 replicas, and the requirements' 600

Each camp had its server and 16 laptops on one machine of 8 cores. Each column is one run of dac5a20d, with the seeds 9431 and 9432.

| half, nine in ten, the last | 58 camps return | 20 of 35 return, as all writes stop |
|-|-|-|
| The fault | An office of one voter is lost after 10 s. | The primary falls silent after 5 s. |
| Its backlog has committed | 20, 25, 25 s | 7.5, 8.4, 10.3 s |
| Its crews have their last result | 24, 33, 39 s | 10, 13, 16 s |
| **Settled** | **34.1, 49.2, 67.8 s** | **21.3, 29.1, 33.0 s** |
| Camps within 30 s; within 60 s | 11; 56 | 18; 20 |
| A laptop's processor-seconds for a million commits | 6.1 | 5.7 |
| Cores withheld from the median returning camp, of 8; from the last two | 0.4; 3.1 and 1.9 | 0.5; 2.0 and 2.2 |

**The camps' processors are the limit in both.** In the first, a camp's 17 replicas took about 290 processor-seconds, which are 36 s of its 8 cores. The voters and the links were done after 25 s. Two camps missed the promised 60 s. In the field each laptop has its own processor.
The offices' p99 was 0.93 s there, and the slowest express copy took 2.6 s. Three bookings were declined and one queued, and they took 9 to 25 s.

The requirements' own test took 37.1 s at c42f90e3, and 18 camps met the target then too.

## What the mends gain

These runs have seed 9401, and urgent bookings in six camps. So the same bookings are made, though they meet a slightly different log. Each had other machines.

| | before | after | after, and traced |
|-|-|-|-|
| Voters lost | 1 | 2 | 2 |
| The booking that is queued behind 20,000 writes, which needs both mends | 19.2 s | 3.1 s | 5.3 s |
| Those that were declined behind 20,000, which need only the receipts | 3.3, 6.9, 7.5, 10.2 s | 3.3 s | 2.4, 6.4 s |
| Those that were declined behind 200,000, and when they were made | 20.7 s, at 6 s | 11.4 s, at 11 s | 5.5 s, at 19 s |
| Express copies that took over 3 s | 7 of 180 | **22 of 171** | **19 of 182** |

**The last row got worse, so we traced a run again.** The mend does what it should: the source sent each receipt that we followed within about 0.1 s of its commit. All 19 slow ones were in the two camps of the six whose hosts withheld the most, and two other waits held them up.

- **A receipt took 1.4 to 2.6 s to reach the camp's server,** behind some 250,000 commits that had been sent before it. A standby's link has no such queue, but two voters of five were lost.
- **A laptop that lagged its server by 150,000 commits got receipts 2 to 3.4 s later still, and then none.** A server passes receipts on only to a neighbour that has the commits of all those which it has since dropped (`passOn`). With an urgent booking each second, a laptop that is over a second behind never has. That is our reading of the code, which fits the trace; no test shows it.

In the run before the mends, the hosts withheld far less from the camps, and the primary was slower, so camps were less far behind. So we can't say from these runs what the receipts gain for express copies. We would try next to judge that gap for each stream, which would spare the second wait. The code was frozen for the release by then.

## Every run

| | commit | machines | seed | settled, s | |
|-|-|-|-|-|-|
| 1 | 7dbed3d3, traced | first | 9401 | 27.9 | No model |
| 2 | c5a3bec4 | second | 9410 | 87.1 | A thousand trucks |
| 3 to 5 | dac5a20d | third | 9421 to 9423 | 31.5, 30.8, 38.2 | |
| 6 | dac5a20d | third | 9424 | 61.8 | Two camps stayed; no model |
| 7 | dac5a20d | third | 9401 | 27.5 | Urgent bookings in six camps; no model |
| 8 | dac5a20d | fourth | 9431 | 67.8 | 991 replicas |
| 9 | dac5a20d | fourth | 9432 | 33.0 | 600 replicas |
| 10 | dac5a20d, traced | fifth | 9401 | 29.4 | No model |

All passed their checks. They took 280 core-hours.
