# A machine for each camp

**Decision.** A replica whose log is 32,768 commits behind waits that out on its old view, also if it has no backlog, once its tail takes over 2 ms to replay (`replica/rebase.go`, 847887ca).
It does not bring the mass return near its target.

**Figure.** With 4 cores a camp, twenty camps among 600 replicas settled in 70 s where 172bb3d7 took 191 on the same machines. **That misses the promised 60 s and the target of 20, and three later runs on other machines did not settle at all,** because [one staying camp never showed the new commits](#a-camp-that-collapsed).
All 58 camps of 991 replicas took 144 s, against 30. The median camp took 40 s and 63 s, so the slowest machine decides the figure. A loss of power everywhere lost none of 38,439 acknowledged writes.
By itself the change takes a starved camp's return from 93 s to 78.

**We would undo** it if crews suffered from a tentative view that is some seconds older than a log which is itself far behind.

## The method

[These were the questions](figures-on-the-way-to-0.3.0.md#what-only-more-machines-can-answer). Each camp of 17 replicas had a virtual machine of 4 cores and 16 GB, and the generator one of 8 cores. Each voter had 4 cores at 600 replicas, and 8 at 991.
Packets, delays, rates and queues were [as before](separate-machines.md#the-method), and in force from the start. All voters were 30 ms apart, and their links had no cap.

```sh
emberlab plan --dir plan --office a,b --office c,d --office e --camp … --laptops 16 --keep-log 200000
emberlab bench settle --cluster plan/lab.json --size full --history 200000 --seed 7 --once \
  --returning 20 --backlog 20000 --kill-primary --kill-after 6.5s --ready-cmd …
```

A cut was the camp's own queues dropping every packet. Each machine ended its cut at a set time of day, and `--ready-cmd` started the clock at that time. The primary was killed 8.3 to 8.6 s later, and so not at half the return: the median camp then had about a fifth of what it lacked.
The links returned within 0.05 s of the clock's start, and within 0.22 s at 991 replicas. In runs 4 and 5 the clock started 0.6 to 0.8 s late, which their times leave out. A plan serves only once, since its identities remember how far their folders had come.

**The machines' speeds varied widely, and changed within minutes.** The same commits cost one camp's laptops over twice as much as another's, and hosts withheld up to 68% of a machine's time. So no two runs compare closely.

## Twenty camps among 600 replicas

Every run is here, in its order. Runs 1 to 4 had the same machines (Zen 4), and the later ones others (Zen 5). All that finished had every answer right, but the model doesn't know the rules of 172bb3d7.

| run | commit | `settle_s` | returning camps: best, median, worst | p99 in s: offices; other camps | |
|-|-|-|-|-|-|
| 1 | 2e3cc854 | 69.7 | 22, 40, 70 | 2.4; 15.0 | Six replicas were profiled, two of them in the slowest camp. |
| 2 | 172bb3d7 | 191.1 | 188, 188, 189 | 93; 94 | The voters were the limit. The generator fell 78 s behind, which the p99s include. |
| 3 | 2e3cc854 | none | | | The kill came before the harness had found the primary. It now looks 1.8 s ahead, and not 0.3. |
| 4 | that, with our first mend | 84.8 | 24, 37, 73 | 19; 22 | A staying camp was last. The generator's host withheld 68%, and it fell 13 s behind. |
| 5 | 847887ca | **over 600** | all within about 50 | | [One staying camp collapsed](#a-camp-that-collapsed). We stopped the run, so its answers were not checked. |
| 6 | 847887ca | **over 460** | about 28 at the median, and 52 at worst | | The same camp, and likewise stopped. |
| 7 | cca1e545, which lacks only the mend | **over 120** | about 32 at the median, and 48 at worst | | The same again. |

**The camps' processors are the limit.** These stages are of run 1.

| | it took | floor | |
|-|-|-|-|
| The 400,000 commit | 17 s | | The primary's machine was full. It was 11 s in run 3, and about 185 at 172bb3d7. The kill stopped commits for 0.45 s. |
| The log goes down | 22 s at best | 11 to 12 | That is 14 to 15 MB. Four camps, of which we looked at one and found it fed by the primary, were half idle until the kill. |
| A camp applies it | 40 s at the median | | Its machine was full until it had settled. The median laptop took 8.9 processor seconds and its server 20.5, over the whole 70 s. |

A returning laptop spent 44% on applying commits, 13% on receipts, 13% on decoding and hashing, and 4% on background collection. Its server also spent 26% on decoding the link's columns.
So a commit costs about what it did among 113 replicas on one machine, and our guess of 36 s a camp held. **A camp of 17 needs about 150 processor seconds, and 20 s of 4 cores are 80.** [No tuning gives that](doing-less-in-a-flood.md#what-would-reach-the-target). In the field each laptop has its own processor.

## A camp that falls behind

Four of the fifteen staying camps were full for 50 to 70 s in run 1, where the others needed under 30. A camp that lags keeps its own writes tentative for as long, so its tail grew from 100 writes to 3,400.
A laptop there spent 39% on replaying that tail and its receipts, and 23% on taking commits. The camp got 6,000 commits a second while 3,000 more were made.

Our first mend only lengthened the rebaser's rest while the log catches up. **It changed nothing:** replay still took 38% in run 4. Commits and new writes also earn a view the credit to follow the log by itself, and by our reckoning that paid for about one whole replay a second.
The second mend stops that too, and the lull after a commit. We timed it on one busy machine, with both builds side by side and 17 replicas on one core each.

```sh
emberlab bench settle --camps 1 --laptops 16 --backlog 0 --missed 300000 --rate 1000 --history 20000 --quick --seed 7 --starve CPU
```

| | `settle_s` | a laptop's seconds for a million commits | median acknowledgement | `pending` answers | refused reads |
|-|-|-|-|-|-|
| b72b6b43 | 92.7 | 15.7 | 279 ms | 30% | 480 |
| with the mend | 78.3 | 12.0 | 85 ms | 11% | 74 |

With the cores swapped, `--missed 400000` and 3,000 writes a second, the mend took 103 s. The old build took over 130, and its run passed our limit of four minutes. We have not timed `--mix bad-day`.

### A camp that collapsed

In run 5 the busiest camp, with 510 writes a second, was 98% busy before the return began, since its host withheld half of its time. It then took only about 300 commits a second for ten minutes, **and did not recover when the host gave the time back.**
By then each replica held 290,000 tentative writes, the machine's memory was nearly full, and about 8,000 links within the camp had ended, many on timeouts. Half of the processor time went to the collector, largely while frames were encoded.
About 45 s after we stopped the load, it began to take 10,000 commits a second. We did not wait for its end. The other 34 camps kept up throughout.

Runs 6 and 7 show that the host was not the only cause, and that the mend was none. That camp's machine now lost only 4% of its time, and was about 80% busy before the return.

| its server | commits received after 50 s, of 1,770,000 | after 110 s | served from second 10 to the end |
|-|-|-|-|
| run 6, with the mend | 1,660,000 | 1,880,000 | 1,281,451 |
| run 7, without | 1,380,000 | 1,560,000 | 1,277,182 |

**With the mend the server had the backlogs' commits within a minute, but its view never moved,** though that of the laptop which we watched did. It kept 231,000 writes by the end, nearly all of them committed.
It executed about 550 writes a second while 510 came, so we take it that its rebase never reached the end of the tail. `View.Work` grants each slice the new writes' counted work, but spends that by the clock, which was several times as much here. A slice that always makes more steps than have come since the last would end that. We have not tested this.

**This is not mended.** In run 5 the log was starved as well. A camp takes every write, however far behind it is, and [its server decodes at a lower priority](who-waits-in-a-mass-return.md#a-flood-gives-way) than the laptops on its machine. We suspect both, and that laptops which time out then seek each other. We have tested none of the three.

## All 58 camps of 991 replicas

This was b72b6b43, without the mend, on 64 machines (Zen 3), with `--returning 58 --backlog 200000,20000 --lose-office`. The primary's office had three of the five voters, and was cut off and killed after 15.4 s.

| `settle_s` | camps: best, median, second worst | own results | no commits for | p99 at offices | |
|-|-|-|-|-|-|
| none | | | | | Our script ended the cuts 5 to 7 s late, and the harness took the wrong office for the lost one. |
| 143.7 | 52, 63, 95 | 39 s | 7.8 s | 17 s | All 3,036,497 commits were right. The generator was 8 s late at p99, and 17 reads were refused. |

The camps' processors were again the limit, and one slow machine added 48 s. A link carried 27 MB or so until its camp had settled, which is a floor of about 22 s. The voters committed up to 60,000 a second, and all the backlogs in 36 s.

**The two voters that are left answer slowly for 12 to 22 s.** They had a primary 3 s after the loss, but while they wait for the camps' replies they read everything that the camps send (`voter.inquiring`). They then held 380,000 to 460,000 writes, which [admission](admission.md) is meant to prevent.
Up to 1,300 calls queued for the lock, and in the first run the new primary answered no status within 5 s for 22 s. At one voter `shell.releaseAwaited` held the lock for 28% of the time, since it looks at every waiting client for every block. Neither is mended.

## A loss of power

After run 1 we cut the twenty camps off again, so that their writes lay only on their own machines. Four clients at each of the 600 replicas then booked for 15 s, about 2,600 times a second in all, and one in four waited a second for the commit.
All 40 machines lost power together, with whatever had not been synced.

Every replica started again, and all 600 had the same digest 19 s after the loss. **Each of the 38,439 acknowledged writes was in the log once,** and the 2,407 results that had been given as committed were unchanged.
Of those writes, 1,337 were acknowledged within the last second. The log held nothing that had not been sent, and no replica logged a warning. We did not run the model over these writes.
