# Long fault runs, and real power loss

[`emberlab torture`](../internal/lab/torture/README.md) judged every run: 3 voters and 2 camps of 3 replicas, `--keep-log 2000`.
An acknowledged write that never commits is [excused](../internal/lab/torture/README.md#what-is-excused) if every disk that may have held it was destroyed.

| run | commit | writes/s | operations | faults | violations | acknowledged | excused |
|-|-|-|-|-|-|-|-|
| torture, 60 s, seed 1 | 2d455d7 | 3,000 | 276,244 | 30 | 0 | 195,684 | 641 |
| torture, 30 min, seed 7 | 2d455d7 | 3,000 | 7,931,843 | 1,030 | **1 of P7**, 24 of "stays up" | 5,845,853 | 1,745,540 |
| torture, 15 min, seed 7 | 1c391bb | 3,000 | 3,965,237 | 505 | **1 of P7** | 2,923,967 | 281,390 |
| torture, 30 min, seed 7 | 806e0a8 | 3,000 | 7,932,785 | 1,030 | **1 of P7** | 5,844,347 | 895,360 |
| torture, 30 min, seed 7, on the 32-core machine | 4e1e46a | 3,000 | 7,916,780 | 1,029 | 0 | 5,849,020 | 58,095 |
| torture, 30 min, seed 7, on the 8-core VM again | 7518ac1 | 3,000 | 7,938,152 | 1,030 | 0 | 5,845,056 | 209,441 |
| torture, 30 min, seed 21, with signatures and changes of voters, on the 32-core machine | 69d00d0 | 3,000 | 7,911,873 | 1,046 | 0 | 5,846,261 | 46,401 |
| torture, 30 min, seed 33, with preludes and inquiries, on the 32-core machine | 19a6b1d | 3,000 | 7,901,187 | 1,025 | 0 | 5,846,022 | 24,474 |
| torture, 20 min, seed 44, on the 32-core machine, beside other checks | ae0db0e | 3,000 | 5,231,802 | 664 | 0 | 3,873,311 | 37,828 |
| power loss, 9 min | f687c65 | 2,000 | 1,630,621 | 46 power cuts, 4 partitions | 0 | 1,155,252 | 0 |
| power loss, 170 s | 1c391bb | 3,000 | 765,042 | 28 power cuts | 0 | 550,145 | 0 |
| the same without syncs, 30 s | 1c391bb, altered | 3,000 | 136,877 | 2 power cuts | 67,587, as it should | 97,479 | 0 |

The run at 19a6b1d settled in 10.4 s, and no replica logged a warning. The [simulation](simulation.md#results) ran beside it at the lowest priority, and over a quarter of the machine was idle whenever we looked.
One of its seeds with a thief [broke P7](stolen-laptop.md#an-old-roster); torture was not repeated for 30 minutes after that fix.

## The first three long runs failed

Each had one 8-core VM for all nine replicas and the load. None showed a wrong answer, a fork or a refused write.
All three missed P7. That led to [snapshots for voters](voter-restart.md). With them the same run kept up to the end and
settled in 11 s, though on a larger machine, which was busy with other work. Back on an 8-core VM it settled in 16 s.
There commits still paused often, and 3.6% of the acknowledged writes were excused, so the power-loss runs remain the better evidence for P1.

**Commits nearly stop under this many faults.** A start then replayed all history, and a restarted voter needs a primary or all the
other voters. Torture killed all voters about every 30 s, and single ones in between. The first run committed about 467,000 writes
in its last 11 minutes of faults, and the second about 20,000 in its last 5, of 3,000 offered a second. When we looked at the first,
its VM had no idle time and all three voters were reading their disks. Tails grew to a million writes.

- **The first, of 30 min.** Eight replicas agreed at commit 4,141,835 within 42 s. `camp-1-server` began 2.7 million commits behind,
  and at 60 s stood at 3,715,072. It was taking about 48,000 a second, and needed about 70 s in all. We don't know why it
  stayed so far behind its own laptops.
- **The second, of 15 min.** A primary was elected within 2 s, and the voters held 1.15 million tentative writes. Committing them took nearly the whole
  minute; all replicas agreed within 63 s.
- **The third, of 30 min**, with a pipelined primary. It kept up for 14 minutes, to commit 2.7 million, and committed nothing in the last 8.
  A voter's start took 1.8 s at 0.6 million commits and 8 s at 2.7 million (medians, on a VM with under 10% idle), while torture hit a voter
  every few seconds. One goroutine applying history was 60% of a start's processor time. Afterwards a primary was elected in 3 s and committed
  1.84 million writes, and seven replicas agreed at 5,007,752 within the minute. `camp-1-server` began at 1,900,544, and it and one laptop were still
  560,000 behind. No replica logged a warning.

**Little can be said about P1 from them.** While nothing commits, wipes and restores in the camps keep destroying tentative writes, and
30%, 10% and 15% of the acknowledged writes were excused. A real loss could hide among those. The power-loss runs excuse nothing.

**The 24 violations of "stays up" were the lab's fault.** Twelve starts of one voter failed with "address already in use", and each counts twice. That VM gave
outgoing connections ports from 16384 to 32767, where the lab also put its replicas. Since 1c391bb it avoids the system's range.
A review of that change found torture as strict as before: only the choice of ports changed, and a failed start still counts. The third run had none.

## Power loss

Seven 2-core VMs held the replicas ([`emberlab plan`](../internal/lab/README.md#on-several-machines)) and an eighth the load, with 600 ms
between camp and office and 30 ms between voters. A power cut ends the processes and drops whatever was written without a sync.

The 46 cuts hit the primary alone at least 6 times, all voters at once 10 times, a whole camp that was cut off 3 times, and once every
machine within a second. For the last 30 the disks were slowed to 300 operations a second, to widen the gap before a sync.
Of the 28, 8 hit all voters and 9 every camp machine. Every replica started again by itself, and none logged a warning.

To see that this test can fail, we built the store with `pebble.NoSync`. Two cuts broke P1 40,758 times and P3 5,024 times.

Not covered: no 4 KiB block was ever half written, and any sync saved all creations and renames. The store's crash test and the
simulation have to stand in for those.

## The independent check

A second recorder and judge, written from the documents alone; [docs/guarantees.md](../docs/guarantees.md) has its verdicts. Its load is light,
about 400 writes a second on 24 resources, but it also judges events, availability, 409s, `pending` and bad input. Every run under faults is here.

| commit | run | faults | requests | commits | violations |
|-|-|-|-|-|-|
| 5d4f5e1 | one machine, `leo`, 60 s | 25 | 46,517 | 33,585 | **72** of events |
| 5d4f5e1 | one machine, `geo`, 150 s | 63 | 85,382 | 60,911 | **828** of events |
| 8edcb81 | one machine, `geo`, 100 s | 42 | 56,778 | 41,070 | 0 |
| 1fef5d6 | one machine, `geo`, 150 s | 66 | 85,646 | 61,754 | 0 |
| 1fef5d6 | five machines, 215 s | 18 power cuts, 3 partitions | 115,216 | 81,828 | 0 |
| 1fef5d6 | `torture --cluster` beside it, 2,000 writes/s | the same | 662,693 | 460,781 | 0 |
| f65786a | one machine, `geo`, 150 s | 64 | 87,583 | 63,904 | 0 |
| f65786a | four machines, 185 s | 15 power cuts, 2 partitions | 115,253 | 84,796 | 1 reported, wrongly |
| f65786a | `torture --cluster` beside it, 5,000 writes/s | the same | 1,354,620 | 1,006,119 | 0 |
| a9604e2 | one machine, `geo`, 55 s | 26 | 31,546 | 22,784 | 0 |

The violations of events were one bug: a `changed` event could carry a result that was already committed. 8edcb81 fixed it. In three runs on one machine
some acknowledged writes never committed (5, 1 and 169), each from a disk that was then wiped.

The wrong report was of a booking with the condition `distance_km > 9.0`, which the store found false for a tender 9,000.18 m away. The API allows 2 m, and
this judge allows nothing. We left it so, and worked the case out by hand; the other 83,866 results matched.

The five machines were 8-core VMs, set up with `init`, `invite` and `join` as [the guide](../docs/operations.md) says, but without systemd. They had 600 ms between
camp and office, 30 ms between voters, and disks slowed to 1,000 operations a second. Torture had nine replicas of its own on them.
The cuts hit one voter 9 times (the primary 6 times in one cluster and 4 in the other), all voters 3 times, one camp machine twice, both while cut off 3 times, and all five once.
Every replica started again, and none logged a warning. Afterwards a voter was emptied and enrolled again under its name, as the guide then said, and caught up.
(A voter is now [removed and replaced](changing-voters.md).)

The four machines repeated this after snapshots were changed, laid out by `emberlab plan` and with disks at full speed. Five of the cuts hit all voters, and two the camp while it was cut off.

## The check again, with signatures

A third recorder and judge, again written from the documents alone, after signatures, revocation and changing voters had been added. 36 clients with ten tokens
sent about 1,500 writes a second on 60 resources. Three tokens were revoked in each run, and on separate machines a laptop too. Every run under faults is here, but for trials between 6088f8c and ae0db0e.

| commit | run | faults | requests | commits | settled in | violations |
|-|-|-|-|-|-|-|
| 17b7dc5 | six machines, 150 s | 26 power cuts | 94,656 | 255,243 | 8.0 s | 0 |
| 17b7dc5 | six machines, 160 s | 6 power cuts, 4 partitions, 3 pauses, 7 empty or old disks, 3 handovers, 2 removals | 98,583 | 261,375 | 7.5 s | 0 |
| 17b7dc5 | one machine, `geo`, 120 s | 38 kills, 9 cuts, 4 pauses, 12 empty or old disks, 4 handovers | 67,032 | 178,310 | 1.0 s | **1** |
| 69d00d0 | six machines, 130 s | 10 power cuts, 2 partitions, 1 pause, 4 empty or old disks, 2 handovers, 1 interrupted removal | 75,765 | 206,225 | 2.4 s | 0 |
| 69d00d0 | one machine, `geo`, 100 s | 28 kills, 7 cuts, 4 pauses, 9 empty or old disks, 4 handovers | 52,946 | 139,730 | 0.9 s | 0 |
| f592ef3 | one machine, `geo`, 120 s | 37 kills, 9 cuts, 4 pauses, 12 empty or old disks, 4 handovers | 63,765 | 173,819 | 0.8 s | 0 |
| f592ef3 | `torture --duration 4m --rate 3000 --seed 5` beside it, with its own judge | 136, of 24 kinds | 1,064,625 | 785,954 | 0.1 s | 0 |
| f592ef3 | six machines, 130 s | 10 power cuts, 2 partitions, 1 pause, 4 empty or old disks, 2 handovers, 1 interrupted removal | 75,348 | 203,888 | 5.0 s | 0 |
| 2608435 | one machine, `geo`, 120 s | 38 kills, 9 cuts, 4 pauses, 12 empty or old disks, 4 handovers | 66,451 | 177,378 | 0.9 s | 0 |
| 2608435 | the same `torture` beside it | 136, of 24 kinds | 1,062,846 | 786,482 | 2.1 s | 0 |
| 2608435 | six machines, 130 s | 10 power cuts, 2 partitions, 1 pause, 4 empty or old disks, 2 handovers, 1 interrupted removal | 74,825 | 203,230 | 5.3 s | 0 |
| 2608435 | one machine, `geo`, 120 s, by another person | 38 kills, 9 cuts, 4 pauses, 12 empty or old disks, 4 handovers | 65,518 | 175,147 | 0.9 s | 0 |
| 2608435 | `torture --duration 3m --rate 3000 --seed 5` | 104, of 24 kinds | 799,785 | 585,568 | 1.9 s | 0 |
| 19a6b1d | one machine, `geo`, 120 s | 38 kills, 9 cuts, 4 pauses, 12 empty or old disks, 4 handovers | 67,151 | 178,179 | 0.7 s | 0 |
| 19a6b1d | one machine, five voters that truncate, 150 s | 26: offices lost or cut off, 3 or 5 voters killed, full and damaged disks, clocks, backups, carried files | 91,181, and 507s | 243,440 | 1.0 s | 0 |
| 19a6b1d | six machines, 130 s | 10 power cuts, 2 partitions, 1 pause, 4 empty or old disks, 2 handovers, 1 interrupted removal | 69,036 | 182,826 | 6.8 s | 0 |
| 19a6b1d | six machines, 100 s | 6 power cuts, clocks from 1970 to 2046, 3 full disks, 1 partition | 57,202, and 1,222 507s | 150,600 | 3.6 s | 0 |
| 3b46ad0 | six machines, 130 s | 10 power cuts, 2 partitions, 1 pause, 4 empty or old disks, 2 handovers, 1 interrupted removal | 71,475 | 193,292 | 2.8 s | 0 |
| 3b46ad0 | six machines, 100 s | 6 power cuts, clocks from 1970 to 2046, 3 full disks, 1 partition | 60,143, and 1,484 507s | 159,493 | 0.9 s | 0 |
| 6088f8c | one machine, five voters that truncate, 150 s | 26, of the same kinds as at 19a6b1d | 81,518, and 507s | 216,682 | 0.8 s | [**failed**: the check lost the log](#after-the-last-fixes) |
| 6088f8c | `torture --duration 4m --rate 3000 --seed 47` beside it | 136, of 24 kinds | 1,058,274 | 786,506 | 1.9 s | 0 |
| 6088f8c | one machine, `geo`, 120 s | 38 kills, 12 empty or old disks, and cuts, pauses and handovers | 65,808 | 177,452 | 1.1 s | 0 |
| 6088f8c | one machine, five voters that truncate, 150 s, by another person | the same plan | 87,148, and 507s | 231,428 | 0.8 s | 0 |
| 6088f8c | one machine, `geo`, 120 s, by that person | the same plan | 67,727 | 184,087 | 1.0 s | 0 |
| 6088f8c | six machines, 130 s | 10 power cuts, 2 partitions, 1 pause, 4 empty or old disks, 2 handovers, 1 interrupted removal | 72,700 | 199,181 | 2.7 s | 0 |
| ae0db0e | one machine, five voters that truncate, 150 s | 26, of the same kinds as at 19a6b1d | 86,911, and 507s | 230,425 | 0.7 s | 0 |
| ae0db0e | one machine, `geo`, 120 s | 38 kills, 12 empty or old disks, and cuts, pauses and handovers | 66,493 | 178,605 | 0.7 s | 0 |
| ae0db0e | six machines, 130 s | 10 power cuts, 2 partitions, 1 pause, 4 empty or old disks, 2 handovers, 1 interrupted removal | 73,878 | 199,973 | 1.1 s | 0 |
| ae0db0e | six machines, 100 s | 6 power cuts, clocks from 1970 to 2046, 3 full disks, 1 partition | 57,226, and 1,232 507s | 150,112 | 6.7 s | 0 |
| f24cbf0 | one machine, five voters that truncate, 150 s | 26, of the same kinds as at 19a6b1d | 92,110, and 507s | 245,739 | 0.9 s | 0 |
| f24cbf0 | one machine, `geo`, 120 s | 39 kills, 9 cuts, 4 pauses, 13 empty or old disks, 4 handovers | 68,870 | 186,413 | 0.9 s | 0 |

**The violation.** A camp server accepted a booking under an id that a cancel had taken at an office, and the client waited for the commit. It was told the cancel's
result as its own, while its booking was logged as `conflict`. With two bookings, a script shows it every time: the loser is told `booked`, with the winner's slots.
c24d18e answers `conflict` instead. At f592ef3 the script passes, and so does the run that had found it, with the same seed and length.

**What was left of it.** Under that load the voters never truncate. So we cut a camp off until the office had dropped two bookings from its log, let it catch up, and sent it different bookings under their ids.
A voter answered both with 409. The camp server, which had been sent those results without prints, gave the earlier results as theirs, and both were logged as `conflict`:
a booking of T-3 on 20 August was told that it had T-2 on 3 August, finally. At 2608435 both are told `conflict`, and true retries there still get the first result.
That ends at an id with 64 conflicts, which is all that are listed: the camp then answered even the true retry `pending` until its wait ran out.

**One of the script's checks failed at 2608435**, in both of its runs, having passed before. A camp server was revoked with `issued`, and after 30 s its laptop's status still didn't say `revoked`.
By the logs, the voters had dropped the server before the revocation reached it. The laptop stayed linked to it, and no voter turned the laptop away. A laptop in that state visits a member at random every 10 to 30 s,
and is told only if it picks a voter. With just a voter, a server and a laptop, that took 3 to 60 s at f592ef3 and 3 to 52 s at 2608435, and over 30 s in three of eight trials at each.
So the earlier passes were luck. A laptop now [asks a voter](../spec/threats.md#a-stolen-camp-server).

No acknowledged write was lost, but for those that the revoked laptop took from about the time of its revocation, and those [excused](../internal/lab/torture/README.md#what-is-excused) with their wiped or restored disks: 2,226, 1,117 and 4,697 in torture, and 100 and 2 on one machine at 2608435. The six machines were 2-core VMs: three voters, a learner, and
600 ms away a camp server and a machine with two laptops. Before the load they went through all of [the guide](../docs/operations.md), at 17b7dc5, f592ef3 and 2608435.

The judge was corrected twice, and the first two records judged again:

- It learnt of outages only by polling, missed short ones, and so reported 97 requests that a dying replica left unanswered. It is now told when each replica went down; all 97 fell at such times.
- It expected a crew's amend or cancel of another's *cancelled* booking to be denied. The amend is rejected for the cancellation, and the cancel is `applied`. Neither changes anything, so [spec/writes.md](../spec/writes.md) now says so.

The script also expected that a laptop revoked in a cut-off camp could get no more writes committed. It dialled the voters itself and was ahead of its revocation.
That is within the rules, but [spec/threats.md](../spec/threats.md#revocation) had said that it takes backdating.

**At 19a6b1d** somebody new repeated the whole check once, the guide on six machines included. By then it had grown to cover the API line by line, tentative results,
disks, clocks and hostile clients. Nothing failed, and the faults above are gone: 90 rivals for one id each got their own result, and the true retry its own. 101 writes on five voters and 1 on six machines
were excused with their disks, and 816 and 1,965 stayed on the revoked laptop. A 507 from a disk that was full counts as never sent, so the judge objects if that write is logged. Three newer promises were tried too, on one busy machine:

| | |
|-|-|
| 12 camp servers revoked at the office, under light load | Their 24 laptops said `revoked`, or committed again if they were not, after 3.0 to 6.9 s. With one voter silent it took 6.2 to 23.4 s. |
| Voters with up to 24,031 writes of their own waiting: linked, cut off, with hanging followers, and during a return of 100,000 | Every answer was the result that later committed, and none was `pending`. |
| 12 camps of 24,000 writes return over `geo`; each loses its link or its server after 0.8 to 3.2 s | 318,350 writes, each logged once and in order; settled in 4.0 s. The script failed its check of its own aim: two cuts came after the return was over. |
| So once more, with 40,000 longer writes in each camp | All 12 faults came in mid-return. 508,700 writes, each logged once and in order; settled in 11.9 s. |

Six of the newer checks had been loosened by their author after they first failed, so each was judged against the documents again. Five now ask just what the contract says: of clamping `limit` and `timeout`,
a timeline's row, an endless carried file, an oversized write, and 507 at a full disk. The sixth had met a real limit, the [budget for searches](../spec/limits.md).

### After the last fixes

Three small fixes to how laptops choose and doubt their partners followed 19a6b1d, so somebody new ran the unchanged check again. The guide and the power cuts on six machines ran at 3b46ad0, before the third fix,
and passed; 687 and 1,793 writes stayed on the revoked laptop. The rest ran at 6088f8c, on a machine that torture and the newer scripts overloaded at times (a load of 67 on 32 cores).
A start at 3b46ad0 was broken off after half a minute, with no failure, when that fix came. Torture excused 1,675 writes. **Of the 13 parts, 11 passed.** Neither failure was fixed then.

**A revoked server's laptop didn't say `revoked` within 30 s.** At that point the script has also revoked two of the three voters, which still count. We timed that step alone:

| | trials | over 30 s | slowest |
|-|-|-|-|
| 6088f8c | 32 | 5 | 41.9 s |
| 19a6b1d | 32 | 2 | 45.8 s |
| 6088f8c, with no voter revoked | 8 | 0 | 6.7 s |

So it is older than these fixes, and the pass at 19a6b1d was not a sure one. Every laptop learnt in the end, within the 6 s and 20 s for each voter that [spec/threats.md](../spec/threats.md#a-stolen-camp-server) allows.
Our guess was that a laptop spends turns on voters that it knows to be revoked. That was [later traced, and fixed](revocation.md#voters-that-are-of-no-use).

**On five voters the judge reported 266,436 violations, from a log that ended early.** No replica keeps the whole log there, so the check follows it. When a majority came back, 8,000 writes committed in 0.2 s,
with `--keep-log 6000`, and two voters were killed in that moment. The follower stayed at commit 135,653 of 216,682, and the judge took what came later for lost or invented.
We checked what the record still allows, against an event stream that had every commit. Its results hash to what all nine replicas ended with, 19,895 committed answers agree with it, no id took effect twice,
and of 216,084 acknowledged ids it lacks only 2, which are excused with their disks. The booking rules and the sessions' reads went unjudged after that commit. The script's checks of each fault passed.

The newer promises held. 24 laptops learnt of their server's revocation within 6.6 s, or 26.2 s with one voter silent. Voters answered all of their own waiting writes rightly.
The broken-off returns logged 318,350 and 506,750 writes once each and in order, and settled in 4.1 and 11.9 s. The smaller script again failed its check of its own aim: one cut came after the return was over.

**A second run at 6088f8c**, by somebody else, had been arranged before those failures were known. With the same scripts and seeds, on a busy machine, all 13 parts passed, and the five voters' record was judged in full.
Nothing had changed in between, so both failures came and went, and both stood. On six machines the power cuts passed, with 1 write excused with its disk and 147 left on the revoked laptop, and then so did the guide.
The run with real clocks and full disks was not repeated, for lack of time.

### At ae0db0e

Somebody new wrote a script for the promises that the documents had gained, from those alone, and tried it at cb5d0e7. **It found two bugs**, both [fixed](bugs/README.md) in 7bc7bdf.

- **Early reads.** A camp returns with 30,000 writes, having missed 250,000 commits or more, and its server is restarted. Clients without a session then read there, and each answer must include
  what every voter had before that start. Of 12 servers on `geo`, 4 answered after 2 s, about 300,000 commits behind. All four had kept their own disks, and were level with their laptops.
  None of 4 on `thin` did. [The cause](restart-during-a-return.md#the-rule-had-holes-of-its-own).
- **`out_of_touch_s`** was 6 or 7 s too low, where the script allows 6.

The whole check then ran once at ae0db0e, with the same seeds and limits, and the [new follower](checking-the-checks.md#a-log-that-passed-too-quickly). All 17 parts for one machine passed, and so did the guide and both runs on six machines.
100 writes on three voters and 3 on five were excused with their disks. On six machines none was, and 784 and 2,786 stayed on the revoked laptop. The rest ran on one busy machine:

| | |
|-|-|
| 22 servers restarted in mid-return: 13 on their own disks, 5 on old ones, 4 on empty ones | No read came early, and no write was refused or lost. In each run one more server was cut off first, and the judge did see its old answers. |
| How long those refused reads | 15 to 17 s on `thin`, after up to 110,000 missed commits. On `geo`, after up to 460,000, 50 to 63 s with three labs at once and a load of 72, which settled up to 23.5 s after the last write. That load might have hidden the bug, so the last six ran by themselves: 28 to 31 s. |
| `out_of_touch_s` after cuts, kills and pauses | 1 s too high, or 21 s at a replica that was killed while in touch. |
| Writes at a server that starts with 150,000 waiting | 13 of 33 were `pending`. The others were right, and all committed with the expected result. |
| One session at 13 replicas, each started five times during a cut | Its token grew to 883 bytes, every replica showed it all its writes, and it shrank once they committed. |
| 20 camp servers revoked at the office | Their 40 laptops learnt of it within 10.0 s, 7.2 s with one voter dead, 8.9 s with two revoked, and 16.9 s with one silent. |
| The broken-off returns | 317,300 and 505,600 writes, each logged once and in order; settled in 4.0 and 11.8 s. **The smaller script again failed its check of its own aim**: one cut came after the return was over. |

## With rules level 2

These runs of `emberlab torture` had the rebuilt core with receipts, changes and holds. Each had a VM of 8 cores for its nine replicas and its clients, which kept that VM about 90% busy.
**None of these runs of 30 minutes was clean.** [Later ones](#the-second-version-checked) found out why. The table has every finished run from 2611c7e on, except four of 6 minutes at that commit, whose findings are in [The list of bugs](bugs/README.md) or were faults of the checker.

| commit | length | seeds | result |
|-|-|-|-|
| 28f1218 | 4 minutes | 1700, 1706, 1719 | Clean, with about 410,000 acknowledgements and 135 faults each. They settled in 20 to 22 s. |
| b603f80 | 5 minutes | 1603, 1604, 1615, 1621 | One was clean. In the other three the drill's urgent booking was not final in time. |
| cd38563 | 8 minutes | 1503, 1504, 1512 to 1515 | Three were clean, and settled in 50 to 53 s. Two had not settled after 60 s, and one failed the same drill. |
| cd38563 | 30 minutes | 1501, 1502 | Neither settled. An earlier write undid a later one of its session 43 and 83 times. In 1502 a voter grew to 5.5 GB, and was killed for want of memory. |
| 2611c7e | 30 minutes | 1401, 1402 | Neither settled. In 1401 an earlier write undid a later one five times. |

**The drill's late urgent bookings** have [a cause that is mended](receipts.md#the-standby-must-be-empty). We found it in new runs, so we can't say that it was the only one in these.
Two runs of 5 minutes followed at 2fa7524, on 8 cores of a shared machine whose load was over 100. **Neither was clean.** Seed 1615 passed every drill, and found [a bug in changes](bugs/README.md).
Seed 1604 did not get to the drills: after 60 s three laptops still lacked up to 12,273 of 576,066 commits, which their servers had.
Seed 1621, at 8c898ce and on the same cores, was clean, and settled in 34 s.

**The cluster falls behind.** Under these faults and on so few cores, it commits fewer writes than its clients make. After 30 minutes some camps had a million writes waiting, and no machine of that size settles those in a minute.
A run of 30 minutes before level 2, at 90fdbcc, did settle. We have not found out how much of the difference is the product and how much the larger workload.

**A run that doesn't settle can't be judged well.** Three of the four long runs also reported up to 430,000 lost writes, and many commits that were "not in the final log".
In two of them the reading of the final log had timed out, and in the third the log was still growing. Those that we read were all about commits beyond the end of what had been read. That explains them, but does not clear the runs.

**The undone writes** of seed 1401 fit one cause. A write carries the last 64 streams of its session, and these sessions had more, because their writes waited for minutes while replicas restarted every few seconds.
The earlier write's stream was missing from the later write in each pair that we read. We did not read those of the other seeds.

The simulation ran 42,200 seeds at 28f1218: plain, with a thief, with owners, with holds, and with both of those. Two failed, and neither is diagnosed.
In 443385 (`--owners`) an owner is listed no change for a booking that does not exist. In 425578 (`--thief`) a laptop answers a new write from a view that lacks it; [that is mended](bugs/README.md).

## The second version, checked

### Why long runs fell behind

The faults of level 2 keep each camp cut off, or on `thin`, for most of a run. So its backlog grows on any machine, and after 30 minutes the link needs more than a minute for it.
`torture` now waits for replicas that are late, so that it can judge the other promises, and it measures what the link had to carry. [P7's limit](../spec/limits.md) was then [put into the check](checking-the-checks.md).
The voter of 5.5 GB was [a real bug](bugs/README.md), in the fences.

These runs had a machine of 32 cores, which other work often overloaded. The table has every one of 15 minutes or more that we let finish.

| commit | length, seed | acknowledged; faults | settled in; the link needed | result |
|-|-|-|-|-|
| 37e624f | 15 minutes, 1401, without drills | 1.2 million; 512 | 50.5 s; 48.0 | Clean. |
| c57a169, with the mend of the fences | 30 minutes, 1401 | 2.6 million; 1,033 | 130.6 s; 129.4 | It failed the flat 60 s of that time, and nothing else. |
| f4b4bf0 | 30 minutes, 1402 | 2.5 million; 1,048 | 107.5 s; 91.7 | **It failed P7,** which allowed 103.7 s. One more alarm was the checker's, which had never told its model of duplicates. With that mended (6386b32) and read by a second person, the same record shows only P7. |

So **no run of 30 minutes has been clean.** We did not run the last again.

### The simulation

At f4b4bf0 it ran 50,400 plain seeds, 50,400 with a thief, and 10,527 with owners, holds or archives. Two failed: 1010465 (P5) and 1540174 (P9). [Both are mended](bugs/README.md), and the sweep was not repeated.
One machine's share with archives and a thief was stopped after 527 of its 1,000 seeds, for lack of time. An earlier sweep of 23,589 seeds at bca745c had failed six, of which two were faults of the checks.

### The independent check

[Its two parts](verdicts-before-0.3.0.md#the-independent-check) first ran at 37e624f and the commits after it. P1 to P8 held in the recorded histories, also through 13 power cuts, but P9 and covers did not.
The aimed scripts found 21 faults, far more than random load. [The list of bugs](bugs/README.md) has each. Somebody else repeated both parts at 61c4a82, after the last mend of the product.

| at 61c4a82 | result |
|-|-|
| The 13 scripts for the first version's known defects | All pass. |
| 139 aimed checks | 136 pass. The other three were [known](bugs/README.md#since-74392d7): a repeated outage, a session at a laptop of 0.1.0, and a mark after an archive. |
| A recorded history on one machine, first try | No verdict. The recorder fell behind the voters' truncated log, so its reader was replaced, and a second person read that. |
| The same again: 223,194 requests, 75,455 writes, 92 faults | P1 to P9 held, but the judge raised 23 alarms; see below. Nine covered bookings were lost to their own retry at another site. |
| The same on 8 VMs: 82,983 writes, and 38 losses of power | P1 to P9 held, and no write was lost. The judge raised 12 alarms, and nine covers were lost in the same way. |

Neither run ended without alarms. Of the 35, 23 were about a retry after `pending`, whose answer the log doesn't record. Twelve were about one retry that left two duplicates, which an answer that is withdrawn does.
Both are by design, and neither gave a wrong booking or hid a change. But the documents had said otherwise, so we corrected them. The judge still counts them.
It counts the 18 lost covers apart, as a known miss of the design, and that is a loosening: the rule before was right.

## The run of 30 minutes after the fixes

`emberlab torture --duration 30m --rate 3000 --seed 1402` ran at c01a369, on 32 cores, beside light work that was confined to 6 of them. **It failed P7,** and nothing else.

| operations | faults | commits | acknowledged | excused | settled in | the links needed | P7 allowed |
|-|-|-|-|-|-|-|-|
| 8,967,278 | 1,052 | 4,108,455 | 6,331,762 | 3,321,624 | 130.2 s | 70.2 s | 82.2 s |

It excused over half of the acknowledged writes, so it proves nothing about P1, as it says itself.

When the faults ended, the voters lacked 726,114 writes. One camp then sent 31.8 MB and fetched 123.3 MB for 2,740,683 commits. The other sent 30.1 MB and fetched 122.5 MB for 2,714,200.
On `geo` that is 127 s up and 99 s down, so the uplinks were full nearly all the time. We coded a voter's log again to account for the bytes down. The requests were gone, so for the bytes up we counted the messages
of a run of 5 minutes with the same seed. That had backlog-1 mended, and an overloaded machine, and we coded its writes again in the old way and the new.

| bytes | as it was | now |
|-|-|-|
| a commit: its fence ([backlog-1](bugs/every-fence-spelled-its-session-out-again.md)) | 22.1 | 2.4 |
| its notices | 1.7 | 1.7 |
| the rest of it, mostly ids and notes | 18.7 | 18.7 |
| the blocks' digests and seals | 0.3 | 0.3 |
| all else that came down, with TLS | 2.2 | not measured |
| a write: its papers ([backlog-2](bugs/a-token-crossed-a-link-once-for-each-stream.md)) | 20.8 | 8.2 |
| the write itself, with its positions (backlog-1) | 30.8 | 26.7 |
| its signatures | 0.5 | 0.5 |

So no commit came down twice, and neither did the camps' own writes. In the short run, receipts were 0.4% of the bytes down, and all other small messages 0.1%.

**Both camps sent nearly the same writes** ([backlog-3](bugs/camps-with-one-backlog-each-send-all-of-it.md), which is open). We infer that: laptops had moved 49 times, twice in the last 30 s, and each camp sent 41 to 44 bytes for every write that the voters lacked.
The meter allows 48 bytes for a write on all links together, and takes the excess from each. So it granted the uplinks 19 s, and its 70.2 s were for 32 bytes a commit down.
Two links that shared the work perfectly would have needed 64 s, which is less than that, so the verdict was fair.

**What it would take now** is an estimate, since the run has not been repeated. Its last 726,114 commits have 70,976 pairs of an author and a stream, so about half of its bytes up were papers.
With both fixes a write would take about 25 bytes, and each camp 73 s up and 54 s down. The run would settle in about 76 s if the processors kept up, and would pass while a write takes at most 26 bytes. That is too close to call.

The run of 5 minutes also failed P7: 109.9 s, where the links needed 88.1, for one camp's 23.6 MB at 49 bytes a write. And 47 times a stream that was resumed after the calm had said nothing for over 5 s, which fails P9.
It excused 175,665 of 1,121,628 writes.

**Those streams were working through the log, on a starved machine** ([late-1](bugs/a-stream-that-resumes-far-back-is-late.md), since mended). The record has 12 that were over 5 s late, all in camp 2, whose replicas had refused reads until just before the calm.
Each resumed at commit 150,663 or lower, of 1,055,705, and told of every result that we followed, the last after 13.5 s. Those results were in the log by then, so this is not reads-11. The streams had `ahead=true`, so the mend of xthief-4 has no part in it.
The machine's load was over 200. In those 15 s the camp's server took 0.4 s for the median `status`, and 1 ms afterwards. One stream alone passes a million commits in 0.2 s.
So we put the failure at this size down to starvation, but have not repeated the run on a quiet machine. The delay grew with the log on any machine.

## The second run of 30 minutes

The same command ran at 6473c4f, on the same machine, and again beside light work on 6 cores. **It failed P7, since commits stopped for good** in its 28th minute, at number 2,556,835.
A restored voter had called itself well too soon ([stall-1](bugs/a-restored-voter-looked-well-too-soon.md)), so `torture` put a second voter's folder back. The two then waited for 2,402 commits that the third held only as proposals ([stall-2](bugs/two-restored-voters-wait-for-a-proposal.md)).

It had 1,053 faults and 9,233,027 operations. Of 6,256,916 acknowledged writes it excused 3,818,722, so it too proves nothing about P1. None of its other violations showed a further bug in the store.

**The 429,553 of P1 are writes that still waited.** We worked that set out again from the record, and found every one of them on the disks of all three voters, among 1,150,123 writes that had no commit. No stream there had a gap.
The earliest was acknowledged at 1,502 s only because every disk that had acknowledged an older waiting write had since been wiped or put back.

**So are the four of P2**, though they were made at 145 s and 261 s. The camps never caught up: between 100 s and the stall, each had its full uplink for at most a quarter of the time, in spells of a few seconds, and only about 150,000 of their writes committed.
Those went in the order of their stamps, which had got as far as writes made at about 70 s. When the run ended, 302,357 waiting writes still stood before the first of the four, and 159,957 of those had been sent before it.
The rest had lower stamps because a clock that was 36 hours fast had raised the backlog's, and wiped replicas began again from the true time. That costs fairness, but only about 80,000 passed the four in that way, which is fewer than stood before them by right.
The four lie on all three voters' disks as well. We did not account for every second of those spells, so the record doesn't show that the uplinks were used as well as they could be.

**The one of the booking rules was the judge's mistake.** Two authors had sent the same book under one id, one from each camp, for a slot in camp 2's hold. Camp 2's committed and rightly got it, and the other was a conflict.
The judge learns the winner by reading the booking at the end. This run has no such read, so it took the first to be sent, which was the outsider's. It now takes the one that was sent to the replica whose stream the entry is in, and knows that replica from the stream's other writes.
That also catches an outsider who was sent second and got into the hold, which used to pass (`TestPromisesOfLevel2`). The model stops at its first objection, so the run checked the rules only up to commit 22,452. With the mend it accepts the first 400,000, and we did not judge the rest again.

## The third run of 30 minutes

The same command ran at be5f668, with stall-1 mended, and again beside light work on 6 cores. Commits never stopped. **By our own reckoning it failed P7, and it has no verdict on anything else:** the machine was shut down while the judge was at work, and the record was lost.

It took about 225 s to settle, at 4,917,089 commits. The camps sent 53.9 and 54.0 MB, and fetched 97.2 and 93.8 MB for the 3.7 million commits that each lacked.
On `geo` that is 216 s up, so both uplinks were full nearly all the time. As in the first run, we infer that they carried the same backlog ([backlog-3](bugs/camps-with-one-backlog-each-send-all-of-it.md)). We worked out that the meter would have granted the links about 120 s.

## The fourth run of 30 minutes

The same command ran at 7c9662d, which lacks only the last mends to the list of changes, to `watch` and to elections beside 0.1.0. The machine was not quiet: other work had 16 of its cores, mostly at the lowest priority, and the load was about 45.
**P1 to P9 held, but it failed "no needless wait" six times.**

| operations | faults | commits | acknowledged | excused | settled in | the links needed |
|-|-|-|-|-|-|-|
| 8,942,995 | 1,051 | 5,628,343 | 6,523,710 | 1,957,081 | 373.8 s | 366.7 s |

It excused 30% of the acknowledged writes, so it proves nothing about P1. Nor did it test the 60 s: one camp had 91.7 MB to send, which is over seven times what is promised. That uplink was full to the end. The other camp sent 6.8 MB, so backlog-3 played little part.

The six are one event, in the fourth minute. One laptop answered no write and no read for 1.5 s, while the others went on. Six writes had been sent up to 40 ms before one that was answered just ahead of that pause, and took 1.9 s.
So they waited with everything else there, and not for their sessions. **We did not find why the laptop paused,** and have no test that shows it. A shared disk or processor could do it, but so could a long step under the replica's lock. The judge is as it was.

## The fifth run of 30 minutes

The same command ran at ebdf4a1. Other work had at most 8 of the 32 cores, at the lowest priority. For four minutes we also read one resource at each replica five times a second, and took its stacks when that was slow. **It failed P7, and nothing else.**

| operations | faults | commits | acknowledged | excused | settled in | the links needed |
|-|-|-|-|-|-|-|
| 9,025,372 | 1,045 | 4,695,301 | 6,231,255 | 2,326,851 | 277.6 s | 67.5 s |

It excused 37% of the acknowledged writes, so it proves nothing about P1. The voters lacked 1,513,760 writes, and the camps sent 64.6 and 62.0 MB, which is 259 s on `geo`, and five times the promised size.
That is over 40 bytes from each camp for every write, so we infer that both sent the same backlog again ([backlog-3](bugs/camps-with-one-backlog-each-send-all-of-it.md)), and the meter grants no time for that.

**The pause of the fourth run did not come back,** so we looked for what could cause one. A build that logged every step under a replica's lock of over 250 ms ran the same seed for 7 minutes, without drills, at a load of up to 70.
It too failed only P7, with 114.6 s where the links needed 63.8, and 27 and 28 MB from the two camps. The long steps were of three kinds:

- A start takes up all waiting writes in one step, which took a laptop up to 1.3 s. The replica gives no outcomes before that, so this is not what the fourth run saw.
- A batch or a read that replays part of the tail is bounded in work. It took up to 0.55 s at a laptop, and once 1.7 s at a voter.
- **An urgent write walks all of its replica's waiting writes,** at least twice. That took up to 0.5 s, and is the only such step at a running laptop that grew with the backlog.

So three or four such steps in a row on a starved machine would explain that pause. We can't show that they did, since that run's stacks were not taken. Every request at a replica waits for them alike, and none waits for its session.
The urgent write's walks have since been mended ([pause-1](bugs/an-urgent-write-held-every-request-up.md)).

## Two short runs at afa039e9

Both ran once at afa039e9, on a busy machine. `torture --fenced --duration 3m --seed 1403` had 114 faults and no violation, and excused only 721 of 316,051 acknowledged writes, so it does speak for P1.
`torture --from` 0.1.0 with `--duration 3m --rate 200 --backlog 4000 --seed 7` had 169 faults and **one violation**, at rules level 1, which is [replay-2](bugs/a-retry-fences-its-own-session-at-level-one.md).

## The sixth run of 30 minutes

The same command ran at 08e60215, which lacks only a change to `import` and one more condition for sweep-6. The machine was quiet, but for light work on one or two cores at the lowest priority, and for other runs during the last drill. **It failed P7, and the order between writes 11 times.**

| operations | faults | commits | acknowledged | excused | settled in | the links needed |
|-|-|-|-|-|-|-|
| 8,884,361 | 1,051 | 4,448,342 | 6,426,270 | 2,851,405 | 210.5 s | 68.1 s |

It excused 44% of the acknowledged writes, so it proves nothing about P1. The voters lacked 1,255,649 writes, and the camps sent 51.6 and 51.3 MB, which is 206 s on `geo`, and four times the promised size.
That is 41 bytes from each camp for every write, so we again infer [backlog-3](bugs/camps-with-one-backlog-each-send-all-of-it.md). The objections to the order are [moved-1](bugs/a-moved-laptop-passes-its-own-writes.md), which is new. No laptop paused.

## Two short runs at 251f05bb

Both ran once, on a busy machine, and **neither had a violation.** `torture --fenced --duration 3m --seed 1404` had 104 faults, and excused only 290 of 396,873 acknowledged writes, so it does speak for P1.
`torture --from` 0.1.0 with `--duration 3m --rate 200 --backlog 4000 --seed 7` had 178 faults. That is no mend of replay-2, which turns on timing and can still fail such a run.

## Runs of 0.3.0

**No run of 30 minutes has yet been clean.** The one that was judged failed P7, and showed no wrong answer.
The long runs and the fenced one had 14 of the machine's 32 cores, and the long ones kept those 72% to 86% busy. The other 18 were full with other work, at a load of 80 to 225, and shared the disk.

| commit | run, at `--rate 3000` | operations | faults | acknowledged | excused | settled in | the links needed | violations |
|-|-|-|-|-|-|-|-|-|
| 27bdb42e | 30 min, seed 1402, the seventh | | | | | | | void |
| 27bdb42e | 45 s, seed 5001, among the other work | 205,821 | 29 | 232,749 | 565 | 22.9 s | 7.7 s | **18** of "no needless wait" |
| 52f3a543 | **30 min** at 300, seed 6201 | 1,408,853 | 1,023 | 62% | 1,230,073 | 334 | 45.9 s | 18.1 s | **0** |
| 032f6d23 | 200 s, seed 1402, no drills, on 8 shared cores | | | | | 40 s | 27 s | not judged: our time limit ended it |
| 032f6d23 | 30 min, seed 1402, the eighth | 8,885,217 | 1,053 | 6,761,750 | 2,637,562 | 147.2 s | 102.3 s | **1 of P7**, and 2 of the booking rules that were the judge's mistake |
| 35ba6d65 | `--fenced`, 3 min, seed 48113 | 937,819 | 100 | 860,181 | 81 | 31.3 s | 22.1 s | 0 |

The eighth excused 39%, so only the fenced run speaks for P1.

### A voter showed results ahead of its log

`TestRolloutKeepsThePromises` failed P9 once at 2e3cc854, and so had a fenced run of seed 843117. [A waited-for commit counted as a receipt](a-return-without-a-rebase.md) at voters too.
So a voter whose view lagged showed a commit without those before it, in reads as well as streams. The specification allows that only in a camp, and 0.2.0 never did it.
Since 27bdb42e a voter keeps its commits in turn, and rebases for a waiting client (`TestAVoterShowsNoResultAheadOfItsLog`). We did not time what that costs a saturated voter.
The three torture tests of CI then passed in each of 24 rounds, at loads of 70 to 190.

### We spoiled the seventh run

In its 15th minute we started a second lab from a copy of its folders, to study the return. The copied voters dialed the addresses that they remembered, and claimed the running voters' keys. Those stood down, as a replaced machine should, and we stopped the run.
**Start such a copy only in a network namespace of its own.** Even there, two of three copies elected nobody. In the one that we asked, all three voters counted as moved, and waited for `voters force`.

The run of 45 s had only a share of cores at a load of over 100. The five objections that it printed are to writes sent in its first second, when the server gave none of the answers that we looked at for 1.1 s. We put that down to starvation, and did not read the other 13.

### The eighth run of 30 minutes

It was allowed 114 s to settle, and took 147. The voters lacked 1,450,655 writes, and the camps sent 25.6 and 23.7 MB, which is 34 bytes a write in all. So [ranges](uploads-in-ranges.md) have mended backlog-3.
**But the uplinks stood idle for about half of the first minute,** while the downlinks were full. We read every status each 2 s during that time, and took 8 s of profiles. A trace of a copy from the 20th minute showed three causes.

| cause | what we did |
|-|-|
| The answers to a hub's offers came up to 9 s late, behind the commits that it lacked. It sent nothing meanwhile. | An idle link now sends a range whose answer is 2.5 s late. |
| Once its patience was up, a hub sent again over 60 ranges that had only been waiting for the oldest. | Those now get 5 s more. |
| One partly skipped range held those up for the whole 10 s. We infer that each camp's range waited for a part of the other's. | Nothing yet. |

Each mend has a unit test, but **their gain with real processes is not measured, and the run has not been repeated.** The copy on which we tried them elected nobody.
The better mend for the first is to let answers pass the flood, as beacons do. The hubs also spent 70% of their time on a first replay of 1.4 million writes, under the lock, and served no reads for two minutes.

Neither mend changed `sim.TestCampsShareABacklogWhateverTheirLinksDo` by more than 0.2 s in the three cases that we compared. Its four camps had come to take 35.3 s against a bound of 35, and repeated ranges that had already arrived.
Asking after those every 2 s in place of 3 gave 34.1 s, and 1.37 times the backlog in place of 1.44.

**The two objections to the rules** are to one cancel, whose `if_version` named its author's amend that had found no slots. That is allowed. The load had reused the amend's id for a book, the rejection fitted both, and the judge then knew of no amend.
It now goes by the replica in whose stream the entry is. It can still object wrongly if that replica may have taken both. We did not judge the record again, so the model checked the rules only up to commit 1,366,519 of 4,998,170.

## Runs of 0.3.1

### The ninth run of 30 minutes stood still

`torture --fenced --duration 30m --rate 3000 --seed 5411` at e9a4f496 committed nothing after its 80th second, and we stopped it after six minutes, unjudged. A voter had been removed to be replaced, which left two voters in two offices. Both were then killed.
So they [waited for both camps](one-record-for-a-voter.md), as two offices must. But the faults kept one camp cut nearly all the time, and restarted the voters every 20 s or so, which begins the wait anew.
Without further faults the same cluster went on within seconds, also with a wiped camp server, or with the two camps in reach only in turns. This is a cost of the rule: to remove a voter of three before its successor has joined makes commits depend on the camps for that while.

### The tenth run of 30 minutes

The same command at 3539d7e5 was judged to its last commit, and **had ten violations.** The machine was not quiet: its load was 60 to 140 on 32 cores.

| operations | faults | commits | acknowledged | excused | settled in | the links needed |
|-|-|-|-|-|-|-|
| 6,206,803 | 976 | 6,004,823 | 5,003,037 | 4 | 420 s | 337 s |

No final result changed, nothing committed twice, and all nine replicas ended with one digest. The judge excused four writes by its rule for lost disks; we did not look at them.

- **P6, eight times.** A camp's replica didn't answer a write within the client's limit. Load may explain that, but we have not shown it.
- **P7.** Nothing committed in the second half of the run. By then the voters had over a million waiting writes, and by their statuses a start took longer than the time between two faults, so we infer that they never all ran at once. Commits resumed unaided when the faults ended. The camps, with 2.3 million waiting writes, served one old commit for over seven minutes.
- **P9, once.** An amend was answered `pending`, and rejected as `not_arrived`. We didn't find its book in the final log. A laptop listed no change for that booking, which [we have since put down to the judge](three-alarms.md#tortures-missed-change).

## Runs of 0.4.0

### The eleventh run of 30 minutes stood still too

The same command at 1d14214d had 16 cores of a busy machine. It committed nothing after its fifth minute, and we stopped it after nineteen, unjudged.

A voter had again been removed to be replaced, and the primary was killed before the successor had its vote. The two voters that were left both had to run, but each was killed about every 10 s, and took 3 to 8 s from its start to its first link. So they were hardly ever linked.
The wait then fed itself. The load went on, each voter saved every write, and a start grew longer with them. With 1.5 million waiting, one voter alone took 6.6 s to read those before it listened, and 2 s more until it could link. The profile of that is flat: two scans of the store, unpacking, page faults and the collector.

We first put the stall down to that. **The next run showed that slow starts are not its cause.** At b0c5348d, with 1,000 writes a second and seed 5412, commits stopped in the 21st second, again after a voter had been removed. A start then took under a second, and the two voters were once linked for 34 s on end without electing anybody.
They were [waiting for the camps](one-record-for-a-voter.md), as two offices must once both have crashed, and the faults never left the camps alone for long enough. So three of the last four long runs have spent most of their time in that one state, and say little about any other.

`torture` removes a voter before it starts the successor, which [the guide](../docs/operations.md) tells operators not to do. [It now forces an election instead](long-runs-that-go-on.md).

That run at b0c5348d was the twelfth, and was fenced. It settled once its faults had ended, but **its verdict was lost before anybody read it,** so it counts for nothing.

### The runs of the release

[long-runs-that-go-on](long-runs-that-go-on.md) says what they found, and why their rate is low. All were `--fenced`, on ten of 32 cores at a high priority, while the machine's load was 30 to 100. That of seed 6107 had 14 cores from its eleventh minute, at a load of 160 to 580. The runs that provoked an overload are in that entry.

| commit | run | operations | faults | without commits | acknowledged | excused | settled in | the links needed | violations |
|-|-|-|-|-|-|-|-|-|-|
| 7dbed3d3 | 10 min at 1,000, seed 6101 | 1,140,142 | 341 | 89% | 873,632 | 248 | 70.0 s | 47.5 s | **1 of P7** |
| the same, with the first force | 10 min at 1,000, seed 6102 | | | 80% | | | | | stopped after six minutes, unjudged |
| about 5175daf7 | 15 min at 300, seed 6103 | 799,884 | 509 | 63% | 621,909 | 226 | 14.8 s | 4.8 s | 0 |
| 67e16ddc, with the recorder of b635697d | **30 min** at 300, seed 6105 | 1,420,079 | 1,027 | 71% | 1,278,238 | 348 | 51.9 s | 25.5 s | **0** |
| 69f38c73 | **30 min** at 300, seed 6107 | 1,278,109 | 1,035 | 73% | 1,431,047 | 285 | 107.3 s | 35.2 s | **1 of P7, and 11** of "no needless wait" |

The first had stood still for five minutes, so 265,000 writes waited at the voters beside 576,000 in the camps. The primary took 15 s over the former, and 47 s more over the rest, on cores that were over 90% busy.
We did not measure whether the links or the primary set that pace.

Seed 6105 is the first clean run of 30 minutes since 19a6b1d, at a tenth of that run's rate. It took 38.5 minutes in all, of which 2.3 went to judging, and up to 10.4 GB of disk. Seed 6107 took 42 minutes, 3.2 of them for judging, and 11.7 GB.

Seed 6201 had the release's replicas, after a change to the order of edits was taken back and a frozen voter's hold was mended. It began before 6107 had ended, and so is no second try. It had a high priority and no cores of its own. The load was 100 to 350 during its faults, and about 25 as it settled.
For 32% of its time nothing was committed though a sound majority was linked, for 16 s at the longest. We did not trace those spells.

#### Why seed 6107 failed

It had 91c60cc6, a change to the order of edits that has since been reverted. It showed no wrong answer and no loss beyond those excused. We did not run it again.

**The late answers are a fault of the product, which a slow disk brought out.** All eleven were `stale=ok` writes at a voter that were answered `booked`, in 2.6 to 10 s, while other tasks waited for the disk up to 70% of the time. The clients were not starved (`starved_s` 0.08).
Only an answer of `booked` is looked at for warnings (`api.warner`). That look is a read, and a read waits until the commits that it could show are synced, for up to 10 s. The slowest answer took 10.03 s. At a voter that is behind, most other writes are answered `pending`, and so pass it.
We traced this by reading, and have no test of it. The mend is a look that doesn't wait, since a warning is no final result. We found it too late for this release.

**P7 has two causes.** The primary made about 10,000 commits a second on its shared cores, handed over twice for being slow, and committed the last write after 66 s. That alone is too late.
But the camps then needed 41 s more. Their downlinks carried 78 and 88 MB for 1.35 and 1.38 million commits, which takes up to 70 s, where the judge allows for 32 bytes each. The faults' long ids were on 360,000 of those, and explain about 25 MB.
The others took over 50 bytes each, against 24 and 40 with seed 6105. **We did not find out why.** We suspect results that cross twice, as receipts and in the log, when a slow camp stays far behind.
4a9932bf sends more receipts, and came between the two runs. But one camp's return with 100,000 writes and 30 urgent ones fetched 548 KB both before and after it.
