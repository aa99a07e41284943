# Where the time goes when 58 camps return

**Figure.** At 34761590, 58 camps settled in **28.9, 51.2 and 33.8 s,** and the model found every answer right. So one run of three met the target of 30 s. Nine in ten camps took 25.6, 25.2 and 25.0 s, where the links need about 21.
At d416892f it took 71 s, on other machines. [The last section](#after-the-second-round) has the present table, and the rest is as it was measured before that.
[The release's own runs](the-last-returns.md) came later, and trace what this entry left open.

**What stands in the way** is now mostly the slowest camp's processor. In both misses that was one machine, whose host withheld 40 to 47% of its two cores. The next camp took 27.0 and 28.2 s.

## The question for more machines

One machine can't give 116 camp replicas a core each beside five voters of eight. The only earlier run that did so took 48.8 s at 027dbb4e, but its harness waited for a dead voter, and the offices' load stopped with it.
With that load going on, how long does the return take, which phase takes the time, and what are the machines doing meanwhile?

Since those runs, a follower acknowledges ahead of applying, sites leave a voter that lags, and applying and the far coder cost about half. Do these hold on slow and shared processors, and what is the limit now?

## The method

Each camp had a server and one laptop on a machine of 2 cores. Five voters of 8 cores stood in three offices, 30 ms apart and with no cap. Camps had `geo` links with 0.1% loss, shaped [as before](separate-machines.md#the-method). The load generator had 8 cores, off those links.

```sh
emberlab bench settle --cluster plan/lab.json --size full --history 200000 --once --quick --seed 9204 \
  --returning 58 --backlog 200000,20000 --lose-office --kill-after 10s --profile DIR --no-model --ready-cmd …
```

The primary's office, with two voters, fell silent and was killed 10 s into the return. Each commit then needs all three survivors. The phases are the report's `phases`. Each machine also read its processor, disk and link counters once a second.

**The machines were shared with strangers, and differed up to threefold in speed.** Hosts withheld up to half of a voter's or a camp's time, and not always from the same ones. So each column is one run, and only large differences mean anything.
Nine replicas were profiled. Both runs passed every check of the log, the answers, the digests and the calendars' overlaps, but [the model judged neither](#the-model-was-too-slow).

## The table

Seconds until half of the camps, nine in ten, and the last had finished each phase:

| | df787f13 | fae6cd83 | the limit |
|-|-|-|-|
| Linked, with the first commit | 2.0, 2.2, 2.5 | 2.1, 2.2, 2.5 | 1.2 |
| Has the million missed commits | 20, 45, 47 | 15, 21, 31 | 10 |
| Its backlog has committed | 40, 43, 44 | 24, 35, 35 | 2.5 for 20,000 writes, and 10 for 200,000 |
| Its crews have their last result | 41, 44, 48 | 25, 36, 40 | 0.3 more |
| **Settled** | **45, 61, 74** | **35, 41, 73** | **23** |
| The long tail | 14 | 32 | |

**The limit** is the downlink's. A camp took 26 MB, which is 21 s at 10 Mbit/s, after 1.2 s for two round trips. Some 0.5 s more are lost with an office. Uplinks need 0.8 s for 20,000 writes and 8.5 s for 200,000, beside that.
Processors are no lower a limit than the links here: at 30 s for 2.6 million commits, a camp's two cores have 23 µs for each, and the median camp took 17 to 18.

Single requests meanwhile, typical and at p99:

| | df787f13 | fae6cd83 | target |
|-|-|-|-|
| A final result at an office | 26 s, 35 s | 3.3 s, 13.5 s | 0.5 s |
| An acknowledgement in a returning camp | 17 ms, 297 ms | 19 ms, 601 ms | 50 ms |
| A read there | 19 ms, 314 ms | 16 ms, 616 ms | 50 ms |
| The slowest urgent booking that went ahead; that was queued | 26 s; 38 s | 15 s; 31 s | 3 s |
| Urgent bookings queued; declined | 32; 7 | 8; 1 | |
| The first result | 2.8 s | 3.2 s | 3 s |
| The longest gap between commits | 3.8 s | 0.8 s | |

The generator fell behind by 27 s and 5.5 s at p99, since it keeps at most 6,000 requests under way. The offices' figures include that.

What the machines did until nine in ten camps had settled, which is 60 s and 40 s:

| | df787f13 | fae6cd83 |
|-|-|-|
| The surviving voters: cores computing, of 8 | 3.8, 2.3, 3.2 | 3.9, 4.1, 4.4 |
| Cores that their hosts withheld | 0.5, 0.1, 3.1 | 0.2, 0.9, 0.3 |
| Their disks were busy | 41, 22, 64% | 39, 59, 41% |
| Cores that waited for the disk | 0.2 to 0.3 | 0.3 to 0.5 |
| They sent, in Mbit/s | 129, 55, 61 | 86, 130, 122 |
| Commits a second, until the backlogs were in | 33,000 | 41,000 |
| The second primary's µs a commit: all; under its lock; the draft's goroutine | 93; 18; 13 | 124; 24; 15 |
| The median camp: cores computing, of 2 | 1.0 | 1.2 |
| Its disk; its downlink; its uplink were busy | 8; 39; 9% | 13; 52; 10% |
| An ordinary camp's µs a commit: server; laptop | 11.7; 7.8 | 10.7; 6.5 |

The µs are over all profiled seconds, the idle end included, and of different machines in the two runs. [The quiet figures](the-stand-in-rig.md) compare better.

- **For the first 10 s the camps were sending and computing.** Their downlinks were full with the missed commits, and 1.75 of their 2 cores were busy.
- **From 26 s on they waited for the primary.** The downlink fell to a third.
- **The voters had half of their cores idle, and waited for two serial stages:** the draft and the lock. In the run of dc748572 those were 78% and 71% busy after the loss, and half of the lock's time went to the offices' own clients.

## Why the last ones were last

| camp at fae6cd83 | settled | |
|-|-|-|
| 13 | 73 s | **A slower machine.** Its two cores were full throughout, and the same work took it about 2.3 times the median's processor time. It was third from last at df787f13 too, with 72 s. |
| 41, 40, 34 | 56, 49, 49 s | **Their hosts withheld** 34 to 45% of their time. |
| 1 | 46 s | **More work, and a fault.** It has 200,000 writes and the urgent bookings. It lost its voter, sent 4.1 MB for a backlog of 2.1, and its cores were full from 22 s on. |

So the tail is camps whose processors can't follow the log. Nothing can be moved off a camp, since each replica holds everything. **Only a cheaper commit at a server and a laptop shortens it,** and that has gained a sixth at most.
A laptop that [copied sealed rows](copying-sealed-rows.md) would take a third off such a machine. In the field a laptop has its own processor, and the server's 11 µs decide.

## A slow survivor

The last run had new machines, seed 9205 and no profiles. **The model found all 2.8 million commits right.**

| d416892f | half, nine in ten, the last |
|-|-|
| Linked | 2.0, 2.2, 2.4 s |
| Has the missed commits | 16, 24, 29 |
| Its backlog has committed | 56, 69, 69 |
| Its crews have their last result | 56, 69, 70 |
| **Settled** | **69, 69, 70**; the last voter at **70.8** |

There was no long tail: **everybody waited for one voter.** Its host withheld 4.3 of its 8 cores, and its disk was 78% busy. The other two computed with 2.7 cores each, and the median camp with 0.8 of 2 and 31% of its downlink.
The voters committed 23,000 a second, and the failover took 3.6 s. A final result at an office took 16 s typically and 28 s at p99, and the slowest urgent booking 43 s.

Each of our four sets of machines had a voter like that in some run, so it is a case to design for. A follower needs only to store a proposal before it acknowledges it, which is about a tenth of its work. But its acknowledgements wait behind its applying, its clients and its coding for camps.
**We would try next** to store and acknowledge proposals on a path of their own, and to move camps and clients off a voter that lags. Bounding its replay and widening the window, which this run had, were not enough.

## One camp

`settle --size small --history 200000` ran in turns on a quiet machine, with seeds 300 to 302. The model found every answer right.

| | 027dbb4e | e1034b86 | target |
|-|-|-|-|
| Time to settle, s | 11.5, 11.1, 11.0 | 10.8, 10.6, 10.6 | 9.3 |
| The uplink's floor, s | 8.3, 8.4, 8.4 | 8.6, 8.6, 8.5 | |
| The slowest urgent booking, s | 11.6, 11.0, 9.0 | 2.2, 2.2, 2.2 | 3 |
| p99 of reads; of acknowledgements, ms | 174, 147, 92; 56, 64, 33 | 61, 28, 33; 62, 32, 22 | 50; 50 |
| A returning laptop's processor seconds; its server's | 10.7, 9.0, 9.2; 18.0, 15.5, 15.8 | 8.1, 7.8, 7.7; 15.1, 14.7, 14.2 | 4.5 for the laptop |

The 2.1 s above the floor are mostly the round trips of opening the link and of the last result. So 9.3 s needs a seventh fewer bytes up, or fewer round trips.

## Every run

| | commit | machines | the return | |
|-|-|-|-|-|
| 1 | df787f13 | first | over 50 s | Stopped in the model's check, so it has no report. One survivor lost half of its time to its host. |
| 2 | 106c1b94 | second | about 110 s | The same. After the loss only 12,000 to 15,000 committed a second. |
| 3 | dc748572 | third | about 41 s by the links' counters | The same. The model had found 1.6 million commits right. |
| 4 | df787f13 | third | 74.3 s | Above. |
| 5 | fae6cd83 | third | 73.1 s | Above. |
| 6 | d416892f | fourth | 70.8 s | With a slow survivor. |

Another start failed because the machines still had the plan of the run before, whose identities remember how far their folders had come.

**Run 2 showed a loop that no quiet rig had.** With one slow survivor, commits took longer, so each voter's own tail grew. Every block made its clients replay that under the lock, which slowed commits further. Clients had 19 of the lock's 30 s, and the draft was half idle. [A voter's replay is now bounded](one-scheduler.md).
It also showed each voter spending a core on coding the missed commits, and a slow one starving its camps. So voters now code the log ahead.

## The model was too slow

Voters keep only the last 200,000 requests, so the model doesn't know from where most searches measured, and tried every place to which a unit had been sent. A busy unit has thousands, and a write with three needs multiplied their results: one took 7 s and had 141,000 ways.
We lost three reports and half an hour of 164 cores to that, because we had tried the check only on a fifth of the size. The model now widens its doubt in four steps, and stops at the first that explains the result. It then takes under four minutes.
Two earlier mends did too little: stopping at the first place that explains a search, and trying the likely places first.

## After the second round

Since the runs above, [a voter acknowledges ahead of applying](a-slow-survivor.md), sites [leave a voter that lags](a-thousand-sites.md), the draft [guesses at whole batches](rounds-of-a-whole-batch.md), [applying takes half the time](applying-in-half-the-time.md), and [far commits are coded as patterns](what-a-return-costs-a-camp.md). Those entries say what each gains by itself.
The method is the same. The three runs have the seeds 9321 to 9323, one set of machines, and no profiles. In each, the lost office had two voters, so commits needed all three survivors.

Seconds until half of the camps, nine in ten, and the last had finished each phase:

| 34761590 | first | second | third | the limit |
|-|-|-|-|-|
| Linked | 2.0, 2.1, 2.2 | 2.0, 2.1, 2.2 | 2.0, 2.1, 2.7 | 1.2 |
| Has the million missed commits | 11, 13, 14 | 11, 13, 26 | 11, 13, 16 | 9 |
| Its backlog has committed | 16, 23, 23 | 17, 22, 23 | 17, 20, 21 | 2.5, or 10 for the large camp |
| Its crews have their last result | 21, 24, 27 | 20, 23, 25 | 20, 22, 24 | 0.3 more |
| **Settled** | **23.6, 25.6, 28.9** | **23.9, 25.2, 51.2** | **23.0, 25.0, 33.8** | **20.6** |

The limit is again the downlink's: 23.6 MB take 18.9 s, after 1.2 s for two round trips and 0.5 s for the lost office.

| | first | second | third | target |
|-|-|-|-|-|
| A final result at an office, typical and p99 | 0.19, 1.2 s | 0.11, 1.2 s | 0.19, 2.8 s | 0.5 s |
| p99 of acknowledgements; of reads, in returning camps | 103; 79 ms | 134; 129 ms | 133; 179 ms | 50 ms |
| The slowest urgent booking that went ahead; that was queued | 15.9 s; none | 6.7; 21.6 s | 2.2 s; none | 3 s |
| The first result | 3.7 s | 3.1 s | 2.4 s | 3 s |
| The longest gap between commits | 0.65 s | 0.70 s | 0.69 s | |
| Thousand commits a second: before the loss; in the next 4 s; in the 7 s after those | 85; 32; 68 | 84; 37; 63 | 104; 26; 63 | |
| The surviving voters: cores computing, of 8 | 3.9, 3.6, 3.9 | 4.6, 3.7, 2.9 | 4.6, 3.4, 3.8 | |
| Their disks were busy | 48 to 59% | 50 to 57% | 48 to 70% | |
| The median camp: cores computing, of 2; its downlink was busy | 1.1; 76% | 1.1; 75% | 1.1; 75% | |
| The last camp: cores computing; withheld by its host | 1.2; 0.5 | 0.9; 0.9 | 1.0; 0.8 | |

- **The median camp's downlink is full until the 18th second** of the first run. It then has the whole log, and waits for the primary until the 23rd.
- **The rate falls to a third for 4 s after the loss,** though the gap in commits is under a second. In the first run the slowest survivor won the election and handed over 2.4 s later. We have not traced the rest. It is worth 2 to 3 s.
- **The last camp lacks processor time.** A camp's server and laptop together take about 28 processor-seconds, so one that gets a single core can't settle in 30 s. In the field the laptop has its own processor.
- **The slow urgent bookings are not traced.** The large camp was not among the last, and sent its backlog only once.

### Other returns

Each is one run. The model judged only the last, and the others passed all other checks.

| | commit | half, nine in ten, the last | target | what limited it |
|-|-|-|-|-|
| The same, halfway through that work, with profiles | fae7df37 | 27.5, 29.7, 30.9 s | 30 | The primary, after the loss. A camp's server and laptop took 7.5 and 5.0 µs a commit. |
| `--mix bad-day` | fae7df37 | 48.2, 50.1, 54.9 s | 59 | The downlink: 55 MB need 45 s. The post had moved before the loss, so only a follower's office was lost. |
| Two offices, with three voters and two | 34761590 | 29.0, 29.4, 35.6 s | 35 | The failover took 6.0 s, with the camps' consent. The last camp was the starved machine again. |
| `leo`, at 50 ms and 50 Mbit/s | 34761590 | 21.2, 21.3, 24.5 s | 20 | The primary: the last backlog committed at 21.0 s. The p99 of reads in the camps was 2.0 s, and 12 were refused. |
| The requirements' own test | c42f90e3 | 22.1, 27.2, 37.1 s | 30 | The camps' processors. |

A slow primary now hands over by itself, so the benchmark asks who is the primary a second before the loss, and no longer at the start.

**The requirements' own test** has twenty camps return among 600 replicas as all writes stop, and the primary falls silent after 5 s. One machine took 225 s for it, with its processors full. Our question was whether it settles in 30 s with a core for two replicas.
Each of 35 camps had its 17 replicas on a machine of 8 cores. The backlogs had committed after 7.6 s, and a downlink needed 11 s. Every returning camp's cores were then full, with 6.4 processor-seconds a million commits at a laptop. Eighteen camps met the target, and two took 33.5 and 37.1 s. The promised 60 s held.
A first attempt ended in its set-up, when a replica that was still running closed a connection on which the benchmark was setting its clock.
