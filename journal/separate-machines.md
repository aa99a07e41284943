# `settle` and `surge` on separate machines

**Decision.** We check what the emulated link says against runs with real TCP between virtual machines, and keep every such run.

**Figure.** With 600 replicas the first core settled one returning camp in 21.0 and 23.3 s, and twenty at once in 54.4 s.
Other camps then waited 9 to 26 s at p99 for a final result, on machines that were full.
On roomier machines [the second core](#600-replicas-with-the-second-core) took 23 to 26 s where the first took 17 to 18, and 88 s for twenty camps against 43.

**We would undo** it if an emulator came to show slow start, loss and queues as real packets do.

**What is gone.** Every run down to those at ae0db0e is of the first core. Commit 3a356a2 is the last that has it. [docs/performance.md](../docs/performance.md) has the present figures.

## The method

The lab's link has no slow start, no loss and no modem queue. These runs had real TCP between virtual machines
([`emberlab plan`](../internal/lab/README.md#on-several-machines), `bench --cluster`). Every run that we made is here, each with seed 1 unless we say otherwise.
All that finished passed the benchmark's checks.

They stand in the order in which we made them, so early ones miss targets that later ones meet. The latest are [at 19a6b1d](#at-19a6b1d), and those with the most machines under [a machine for each camp](#a-machine-for-each-camp).

Packets had 1,500 bytes. The round trip was 600 ms from camp to office, 1,200 ms between camps and 30 ms between voters. On each camp's
machine `tc` allowed 10 Mbit/s down and 2 up, behind FIFO queues of one bandwidth-delay product. The load generator had its own machine, off
those links, and was at most 10 ms late at p99. Delay began 12 to 17 s before the timed part. The VMs' network uses their own cores,
and their speeds differ: the same catch-up took 1.2 cores on one and 5 on another.

## `settle --size small`: the targets for `settle_s` are met

Each voter and staying camp had a 4-core VM, and the returning camp's five replicas shared one of 8 cores. Bytes are IP bytes that passed the
queues. A drop is a silent cut until the connections are gone, about 8.6 s, with the clock running. Loss is 0.1% each way.

| commit | link | `settle_s` | target | bytes a write, up / down | p99 ms: camp final | office final | ack |
|-|-|-|-|-|-|-|-|
| fb1ee41 | BBR | 17.5 | 25 | 10.9 / 8.9 | 1,334 | 305 | 174 |
| aed1101 | BBR | 18.4 | 25 | 10.9 / 8.9 | 1,494 | 171 | 149 |
| fb1ee41 | CUBIC | 18.7 | 25 | 10.8 / 8.9 | 1,879 | 205 | 25 |
| aed1101 | CUBIC | 18.8 | 25 | 10.9 / 8.9 | 1,998 | 276 | 27 |
| fb1ee41 | BBR, loss; **the drop came too late to count** | 18.3 | | 11.0 / 8.9 | 3,589 | 284 | 188 |
| aed1101 | BBR, loss, drop at 12 s | 30.9 | 60 | 12.1 / 9.0 | 1,726 | 255 | 69 |
| fb1ee41 | CUBIC, loss, drop at 25 s | 43.3 | 60 | 11.3 / 8.9 | 3,930 | 241 | 107 |
| aed1101 | CUBIC, loss, drop at 26 s | 44.0 | 60 | 11.2 / 9.2 | 970 | 126 | 98 |
| 465c2dc | BBR, `--uplink-kbit 2000` | 14.9 | 25 | 10.9 / 8.6 | 2,364 | 132 | 174 |
| 465c2dc | CUBIC, `--uplink-kbit 2000` | 15.8 | 25 | 10.4 / 8.5 | 1,392 | 142 | 200 |

The latency targets (2,000, 250 and 100 ms) are **missed in eight of the ten runs**. For acknowledgements the machine was a limit: they were slow
wherever the camp's VM peaked at about 7 of its 8 cores, and fast where it peaked at 4.3. In the last two runs the staying camps shared a VM and a link.
CUBIC's time depends on where the first loss falls, so two runs say little about its worst case.

**The upload held the download back.** After 8 s only 1.4 MB of 9.4 had come down under BBR, and 0.45 MB under CUBIC. The upload filled the
uplink's queue, the round trip grew to 1.0 to 1.3 s, 12 to 16% of the upload was sent twice, and the download's acknowledgements waited behind it.
Paced by `--uplink-kbit`, about 4 MB had come by then, and the return was 3 s shorter. Other changes lie between those commits too.

## 600 replicas

The five voters had 4-core VMs, and the returning camp two of 8 cores. *Tight*: the other 34 camps shared 104 cores, up to three to a VM and its link.
*Roomy*: 160 cores, at most two to a VM, and `--uplink-kbit 2000`. Cuts were real partitions, healed up to 1.6 s after the clock started.

| `surge`, ac37431, tight | measured | target |
|-|-|-|
| commits a second | 3,026, none refused | 3,000 |
| `failover_s`, needless elections, `quiet_s` | 0.28, 0, 1.5 | 1, 0 |
| final result at a camp, p50 / p99 | 753 / **1,587 ms** | 1,000 |
| final result at an office | 101 / **279 ms** | 250 |
| acknowledgement | 4.5 / **73 ms** | 50 |
| a laptop's cores, median / worst | **0.050** / 0.089 | 0.02 |
| its memory and disk at the end, median / worst | 150 / **157 MB**; 88 / 95 MB | 150; 100 |

The primary's VM was 82% busy (the process took 1.4 of its 4 cores) and the fullest camp's 76%, so the machines may have added to the latencies.

| `settle` | `settle_s` (25) | `quiet_s` (5) | p99 ms: camp final | office final | ack | machines |
|-|-|-|-|-|-|-|
| 465c2dc, tight | **32.6** | **6.7** | 15,845 | 407 | 197 | the limit: camps' VMs up to 96% busy; the returning camp itself was done at 21 s |
| 4e1e46a, roomy | 20.2 | 1.4 | 3,135 | 2,341 | 151 | up to 84% busy, voters' up to 78% |

A returning laptop peaked at about 450 MB. In the roomy run the median time to a final result at an office was 520 ms, against 88 in the tight one.
We don't know why.

### The mass return failed

At 4e1e46a, roomy, 20 camps came back with 20,000 writes each. One of a camp's two VMs was lost during the run, and a replica that never catches
up leaves no `settle_s`. But the run had gone wrong before that:

- From 7 s to 27 s after the heal the voters committed about 13,000 writes, of 60,000 offered and 400,000 waiting. The primary was killed only at 26 s.
- The backlog was mostly committed at about 56 s, so the 60 s were at best barely in reach.
- Commits stalled again and again afterwards, and the voters were in term 12 after 100 s.

The voters' VMs were at most 70% busy over the first 18 s. We had no profile, and so did not know the cause.
The logs gave a lead. Followers lost and found the primary several times while their links to it stayed up, and a first election came at 20 s, before
the kill. Two links between voters had carried 42 and 66 MB. We guessed that heartbeats were waiting behind that bulk, or for the replica's lock, and that the VMs' network,
which manages a few hundred Mbit/s, had made it worse.

That lead was wrong. We reproduced the stall with 113 replicas on one overloaded machine, and the profile showed a loop:

1. Encoding 20 catch-ups took 45% of a voter's processor time and the collector 20%, so heartbeats came late and followers forgot their leader for a moment.
2. A voter without a leader admitted every backlog at once, and after 2 s began to offer its whole tail to every camp.
3. With a long tail and no commit for 250 ms it pinned its view and replayed the tail. Commits went on, but it *showed* an old one, which is what looked like a stop.

Since 8edcb81, catch-ups share half a voter's cores, and voters collect at Go's usual pace. A voter waits 10 s before it acts as stranded, and leaves a pinned view
as soon as backlogs are passing again. The same run, which had ended without a primary, then settled in 63 s with every answer right, on a machine with a load above 100.
[At 600 replicas](#the-mass-return) it later met its target.

## BBR for a backlog, CUBIC for live traffic

We guessed that the 1,587 ms at the camps came from BBR, which all but stops every ten seconds to measure the round trip, and made
`--congestion auto` the default before testing that. These runs, at c605842, tested it. Three `small` clusters ran side by side on 8-core VMs. Each
had its three voters on one VM, with no delay between them, two camps sharing a second VM and its link, and the last camp on a third.

`surge --history 200000 --duration 60s` ran three times, so that each setting had each cluster's machines once. The target is 1,000 ms.

| `--congestion` | final result at a camp, p99 ms | the same in the 10 s after the kill | reads refused then, of about 5,950 |
|-|-|-|-|
| `bbr` | **1,555, 1,465, 1,560** | 1,511, 1,969, 712 | 0, 0, 119 |
| `cubic` | 718, 722, 746 | 1,368, 1,566, 1,695 | 65, 61, 0 |
| `auto` | 740, 778, 716 | 1,824, 1,926, 1,783 | 47, 0, 138 |

The median was 669 to 690 ms throughout. So BBR alone is enough to cause the miss, and `auto` stays. We didn't trace the pauses themselves,
or repeat the run with 600 replicas. After a kill `auto` is no better, and we [found out only later](resuming.md#refused-reads-after-the-primary-dies) why reads were refused.

`settle` ran with `--uplink-kbit 2000`. Its set-up has no delay, so the staying camps' connections are opened at a round trip of a few
milliseconds, which then jumps to 600. In the later runs we cut those connections after the jump, and they were opened again.

| staying camps' connections | history | `settle_s`: `auto` | `bbr` | final result at a camp, p99 ms: `auto` | `bbr` |
|-|-|-|-|-|-|
| kept through the jump | 2,000,000 | **32.5, 29.6** | 14.5 | 21,291, 19,665 | 2,108 |
| opened at 600 ms | 200,000 | 14.1, 14.7 | 14.3 | 1,975, 1,145 | 1,674 |
| opened at 600 ms | 2,000,000 | 14.0, 13.7 | | 1,866, 1,818 | |

On a steady link `auto` is no worse. **After a jump in the round trip it missed the 25 s**, although the returning camp was done within 18.
Our guess is that a socket that changes to BBR starts from the least round trip that the kernel remembers, and so sends far too little
until it measures again. We have since [removed that cause](resuming.md#when-the-round-trip-jumps), and [one later run](#real-packets-again) took 13.2 s. A camp that falls back from a fast link to a satellite and keeps its connections could
have met it; `--congestion bbr` avoided it. In those two runs the load generator was also 2.3 and 0.9 s late at p99.
In all eight, the p99 at an office was 233 to 2,320 ms (target 250), and that of acknowledgements 63 to 139 ms (target 100).

## A machine for each camp

These later runs had 41 VMs: one of 8 cores for the generator, for each voter and for the busiest camp, and one of 4 for each other camp, with a link of its own
(from 9605566 on, the last camp had 8). Delay and rates were as above, but in force from the start; offices were 30 ms apart and not capped.
A cut was `tc` dropping every packet at that site's machines. A camp's link returned 0.03 to 1.1 s after the clock started. Replicas had `--uplink-kbit 2000`.
Each run was made once, with seed 1, as `emberlab bench … --size full --cluster plan/lab.json`, and all that finished passed the checks.
The runs at b218c9c, before commits and writes were signed, had the harness of 9fe904b. The mass returns and the first `surge` ran with `--profile`.

### `surge`

| commit | options | replicas | p99 ms: camp final (1,000) | office final (250) | ack (50) | `failover_s` (1) | camp final p99 after the fault |
|-|-|-|-|-|-|-|-|
| b218c9c | | 600 | 782 | 99 | 27 | 0.21 | 2,361 |
| b218c9c | `--fault office --duration 40s` | 1,008 | 828 | 111 | **53** | 0.24 | 4,370 |
| b218c9c | `--fault cut --history 200000 --duration 40s` | 600 | 786 | 96 | 29 | **1.74** | 11,796 |
| 6402b75 | the same | 600 | 770 | 89 | 25 | 0.62 | 4,139 |

No run had a needless election, nor did the cut-off office cause one when it came back. At 600 the machines were not the limit: the camps' were about a quarter busy, and 68% at worst.
At 1,008, most held two camps and were up to 86% busy. The primary took 0.75 cores, a quarter of it to encode columns, and a camp server 0.16 to 0.3, mostly to compress and send.
An idle camp link carried 186 B/s, and 195 at worst, TCP's acknowledgements included; the emulator and the simulation count 130.

The cut showed two faults.

**Split votes.** With two of five voters gone, the other three must all agree. Their timeouts were drawn from 450 to 750 ms, and two campaigns that begin within about
a round trip both fail. A shorter second timeout was only weighed: it would starve elections on slow disks. But followers all hear the leader at about the same time, so they can
take turns, as they already did when its link ended. In the commit group's simulation, with 24 to 34 ms between voters and 1,000 seeds for each cell:

| time to a new primary: median, worst, share over 1 s | one of 3 silent | one of 5 | two of 5 |
|-|-|-|-|
| random timeouts | 685 ms, 2.6 s, 14% | 640 ms, 1.8 s, 4% | 665 ms, 2.7 s, 17% |
| **in turns 40 ms apart** | 610, 630 ms, none | 610, 625 ms, none | 615, 670 ms, none |
| 70 ms apart | 605, 630 ms, none | 605, 625 ms, none | 620, 700 ms, none |

**A standby in the same office.** A camp server keeps the first two voters that answer, and for 14 of the 35 those shared an office. Seven lost both links in the cut,
and got no commits for 9 s. A server now goes on looking for a voter elsewhere. After the fix all had turned to their standby within 2 s, though a final result still took up to 4.7.

### The mass return

`settle --returning 20 --backlog 20000 --kill-primary`, with a target of 60 s.

| commit | `settle_s` | all 400,000 committed after | p99 ms: camp final | office final | ack |
|-|-|-|-|-|-|
| b218c9c | 47.6 | 12 s | 30,051 | 6,072 | 422 |
| 9605566 | **about 200**; stopped before its checks | 30 s | | | |
| 6402b75 | 41.9 | 8 s | 19,857 | 486 | 207 |

The camps' machines are the limit. A replica has a quarter of a core, and those machines were 96% busy or more for over 20 s, while no voter averaged more than 3.6 of its 8 over 4 s.
The camps that had stayed are slowed most: they take the 400,000 commits while their own tentative writes run again and again, which was up to half of a laptop's time.

The failed run had two causes.

- Nineteen camps had caught up within about a minute. In the twentieth a laptop reached a voter first, and so fetched for the camp. It had dialed its server from a `--join` address, before it knew
  that server's site, so the socket was paced by `--uplink-kbit`, and the camp got 8,000 commits a second. The limit is now lifted when a link proves near.
- The primary spent 10 of 18 s under its lock, walking every stream of its tail for each waiting client, only to put those writes off. It now looks only at its own stream, and that work fell from 29%
  of its time to 2%. [Taking writes in rounds](primary.md) came in between those commits too.

### One camp returns

`settle --history 200000` at 6402b75 took **33.0 s**, against a target of 25; the p99s were 3,355, 99 and 390 ms. The 17 returning replicas shared one VM of 8 cores and kept about 7 busy throughout,
with the link about a quarter full, so that machine was the limit. (They had 16 cores in the run above that took 20.2 s.) About 4 s went to a replay of the backlog, which a replica that is catching up began after 15 s.
Since d293740 it waits a minute.

### Cost against replicas and against history

[The plot](scale.svg), since [drawn again](#the-plot-at-19a6b1d), was first drawn from these single runs, by [these commands](../internal/lab/bench/README.md#cost-against-replicas-and-against-history).
The first two are from 6308424 on one busy 32-core machine, and the others are the first two `surge` runs above.

| replicas | 56 | 209 | 600 | 1,008 |
|-|-|-|-|-|
| the median laptop's cores | 0.123 | 0.061 | 0.048 | 0.045 |
| its memory, MB | 156 | 156 | 152 | 145 |

Nothing grows with the cluster. Cores fall because each laptop takes fewer of the 3,000 writes.

History was measured at 4e57769, with eight replicas and the generator on a VM of 8 cores for each point.

| million writes; of them live bookings | 1; 1 | 2; 2 | 5; 5 | 10; 10 | 6; 2 | 10; 2 |
|-|-|-|-|-|-|-|
| a laptop's memory, MB | 93 | 122 | 209 | 352 | 194 | 268 |
| its disk, MB | 39 | 66 | 146 | 279 | 157 | 248 |

**Memory follows live bookings only in part.** One costs 29 bytes, but a write that leaves nothing live still costs 18, since every id is remembered in memory for ever, to recognise retries.
Only the calendars follow the bookings: they took 76 MB with 10 million live and 21 MB with 2 million. Moving old ids to disk was not tried.

## At 69d00d0

We wanted to repeat all of the above on 43 VMs, but could get only 18, of 8 cores each. They ran `surge` at 600 replicas, and `settle` at size `small`.
**`settle` at 600, the mass return, the cut office, the lost office and 1,008 replicas were not repeated**, so the change to the replay in d293740 has not been timed at that size.
Delay, rates and `--uplink-kbit 2000` were as above, but all voters were 30 ms apart. "Busy" includes time that a VM's host withheld, at times 3 of its 8 cores.

### `surge` again

The generator and each voter had a VM. The 35 camps shared twelve, up to three to a VM and its link, with no delay between those.

| | commits a second | p99 ms: camp final | office final | ack | reads refused |
|-|-|-|-|-|-|
| before the kill | 3,029 | 804 | 99 | 36 | 0 of 36,157 |
| the 10 s after it | 3,013 | 1,398 | 290 | 40 | 45 of 5,930 |

`failover_s` was 0.23 and `quiet_s` 1.1, with no needless election. The median laptop took **0.046 cores** (worst 0.092), 119 MB (123) and 85 MB of disk (86); the primary 0.74 cores.
An idle link of three camps carried 569 B/s, or 190 for each. The machines were not the limit: the camps' were 37% busy, and 61% at worst; the generator was 1.4 ms late at p99.
We did not trace the 45 refused reads; the window for [such refusals](resuming.md#refused-reads-after-the-primary-dies) is smaller than it was, but not shut.

### Real packets again

Four `small` clusters ran side by side, twice. Each had a VM for its generator and one for its returning camp. Its two staying camps shared a third and its link (in the two rows marked †, they had one each),
and all twelve voters shared five. Loss began 14 s before the return, and the drop came after 4.5 MB down, about half.

| `--congestion` | link | `settle_s` | target | bytes a write, up / down | p99 ms: camp final (2,000) | office final (250) | ack (100) |
|-|-|-|-|-|-|-|-|
| `auto` | clean | 13.6 | 25 | 10.4 / 8.8 | 1,410 | 236 | 88 |
| `bbr` | clean | 15.2 | 25 | 10.2 / 8.8 | **2,417** | 238 | **181** |
| `cubic` | clean | 12.6 | 25 | 11.0 / 8.7 | 1,009 | 173 | 24 |
| `auto` † | clean; the staying camps' round trip jumps | 13.2 | 25 | 10.2 / 8.8 | 1,211 | **533** | 63 |
| `auto` | loss; no link from 8.5 to 17.8 s | 28.5 | 60 | 11.7 / 8.8 | 933 | 173 | 83 |
| `cubic` | loss; from 9.0 to 17.7 s | 27.4 | 60 | 11.8 / 8.8 | 1,045 | 154 | 53 |
| `cubic` † | loss; from 8.6 to 18.5 s | 28.8 | 60 | 11.6 / 8.8 | 814 | 133 | 52 |
| `bbr` | loss and a drop | never timed | 60 | | | | |

No read was refused, `redo_per_write` was 1.3 to 2.0, and the generators were at most 12 ms late at p99.
The last run was lost to our own script, which stopped waiting while the camp was still taking its backlog, at a steady 1,200 writes a second, on the VM whose host withheld most.
That VM also served the clean `bbr` run, so these runs don't rank the three settings. In the clean runs three of the voters' VMs were about 80% busy and the returning camps' peaked at 6.2 to 7.1 cores,
so the machines may have caused the missed latencies.

**The jump in the round trip no longer costs time.** The staying camps opened their connections without delay, 14 s before the return their round trip rose to 600 ms, and they kept those connections.
`ss` showed them on CUBIC throughout, as [intended](resuming.md#when-the-round-trip-jumps). That took 13.2 s, against 32.5 and 29.6 at c605842. It is one run, and many other changes lie between.

### The plot

The plot was then drawn from 69d00d0 alone. The point at 600 is the `surge` above. All others are single runs on one busy 32-core machine, at low priority beside other work (21 to 29 cores in use).

| replicas | 56 | 209 | 600 |
|-|-|-|-|
| the median laptop's cores | 0.110 | 0.053 | 0.046 |
| its memory, MB | 125 | 125 | 119 |
| its disk, MB (the run at 600 was three times as long) | 73 | 74 | 85 |
| an idle link, B/s (at 600 with TCP's acknowledgements) | 132 | 132 | 190 |

That machine spoiled the latencies. With 56 replicas the p99s were 852, 125 and **51** ms, and `failover_s` 0.23; with 209, **1,394, 568 and 365**, and 0.71, the generator being 181 ms late at p99.

| million writes; of them live bookings | 1; 1 | 2; 2 | 5; 5 | 10; 10 | 6; 2 | 10; 2 |
|-|-|-|-|-|-|-|
| a laptop's memory, MB | 93 | 122 | 205 | 343 | 188 | 260 |
| its disk, MB | 40 | 66 | 146 | 279 | 157 | 248 |

A live booking costs 28 bytes of memory and a write that leaves nothing live 17, much as before.

## At 19a6b1d

We again wanted a machine for each camp, and got 23, of 8 cores each. Delay and rates were as above, and in force from the start. Every camp replica had
`--uplink-kbit 2000 --downlink-kbit 10000` unless we say otherwise, and every history was the benchmark's own. All runs finished and passed their checks, and no replica logged a warning.
"Busy" again includes time that a VM's host withheld: 3 to 4 cores at one of the voters' VMs for most of the time, and at times 2 elsewhere.

### With both rates told

Up to four `small` clusters ran side by side. Each had a VM for its generator, one for its three voters, with no delay between them, and two for its returning camp, of which only the server's got its link back.
The two staying camps shared a VM and its link, or in the rows marked † had one each. Loss began about 2 s before the return, and the drop came after 4.5 MB down.

| `--congestion` | link | `settle_s` | bytes a write, up / down | p99 ms: camp final (2,000) | office final (250) | ack (100) |
|-|-|-|-|-|-|-|
| `auto` | clean | 12.3 | 10.4 / 8.7 | **2,191** | 58 | 24 |
| `auto` | clean | 12.1 | 10.4 / 8.6 | **2,045** | 63 | 16 |
| `auto` † | clean | 12.4 | 10.4 / 8.7 | 1,971 | 116 | 44 |
| `auto` † | clean | 12.2 | 10.1 / 8.6 | **2,020** | 78 | 58 |
| `auto` † | clean | 12.1 | 10.4 / 8.7 | **4,714** | 53 | 12 |
| `bbr` | clean | 12.2 | 10.4 / 8.7 | 1,403 | 57 | 18 |
| `bbr` | clean | 12.2 | 10.4 / 8.7 | 1,718 | 120 | 15 |
| `cubic` | clean | 12.0 | 10.3 / 8.7 | 1,963 | 70 | 50 |
| `cubic` | clean | 12.6 | 10.3 / 8.7 | 1,994 | 181 | 38 |
| `auto`, told no rate | clean | 16.1 | 11.0 / 8.8 | **2,516** | **294** | 21 |
| `auto`, told no rate | clean | 17.3 | 11.0 / 8.9 | **2,223** | 177 | 64 |
| `auto` | loss; no link from 8.6 to 17.1 s | 27.6 | 10.5 / 8.9 | **2,156** | 106 | 87 |
| `bbr` | loss; from 8.6 to 17.1 s | 25.9 | 10.9 / 8.8 | 1,768 | 46 | 45 |
| `cubic` | loss; from 8.6 to 16.6 s | 26.4 | 11.0 / 8.9 | 1,841 | 62 | 53 |
| `auto`, told no rate | loss; from 13.1 to 21.1 s | 32.0 | 11.4 / 9.7 | **2,670** | **257** | 64 |

`redo_per_write` was 1.3 to 2.1, the generators were at most 5 ms late at p99, and one read was refused, in the last run.
With both rates told, a clean download takes about 5.5 s to reach the link's rate and then stays near it, whichever the setting. So the link and slow start are the limit.
Both misses at an office were on the VM whose host withheld most.

**The staying camps wait longer than at 69d00d0**, where their p99 was 1,410 under `auto` and 1,009 under `cubic`. We blamed their shared link, and made the runs marked † to show it. That was wrong.
We sampled each second. When the backlog begins to commit, a staying camp's download has to grow tenfold from 25 KB/s, which takes about 2 s, so we now suspect slow start on those connections.
We don't know why it costs more than before, and the voters' layout has changed too.

The 4,714 ms had a further cause. Both staying servers turned to their standby voter about 5 s in, and then got no commits for 1 to 3 s, with their links nearly idle and their VMs about a third busy.
Servers changed voter in other runs too, at no such cost. Both have [since been traced](staying-camps.md).

### 600 replicas on 23 machines

The generator had a VM, the five voters four, and the last camp three. The other 34 camps had fifteen: one had its own, and the rest were two or three to a VM and its link, with no delay between them.
At 1,008 replicas there were two to five to a VM.

| `settle` | `settle_s` | `quiet_s` | p99 ms: camp final | office final | ack | `redo_per_write` | the last camp done within | a shared VM over 90% busy for |
|-|-|-|-|-|-|-|-|-|
| seed 1 | 24.0 (25) | 1.9 | **11,231** | 149 | 33 | **3.3** | 12 s | 6 to 20 s |
| seed 2 | 20.1 (25) | 1.1 | **8,245** | 183 | 23 | **3.2** | 13 s | 4 to 16 s |
| the mass return | 52.5 (60) | 1.0 | **over 30,000** | 444 | 141 | **17.4** | 14 s | 21 to 47 s |

**The shared machines were the limit in all three.** Every replica applies the whole backlog, and three camps on a VM leave each replica a sixth of a core. The slowest VM decided `settle_s`, and
the worst redo was at a camp that shared with two others. The one staying camp with a VM of its own was within 10,000 commits of the voters again after 6, 11 and 18 s.
With 4 cores for each camp, at 6402b75, the staying camps' p99 had been 3,355, and 19,857 in a mass return of 41.9 s. So these runs don't show whether the product has become faster or slower there.
The returning camp, though, is no longer the limit: it sent 2.3 MB up and took under 10 down, nearly all through its server, and its VMs were under 40% busy on average.

In the mass return all 400,000 writes were committed after 12 s, and the primary was killed at 21. A client waits for at most 30 s, so the true p99 is unknown; the median was 2.6 s.
Shared links carried up to 36 MB, or 29 s of their rate. Cut-off camps on one VM could still reach each other, and exchanged their backlogs.

| `surge` | replicas | `failover_s` | p99 ms: camp final / office final / ack | the same in the 10 s after the fault | reads refused then, of about 5,950 | the busiest camp VM |
|-|-|-|-|-|-|-|
| `--duration 40s` | 56 | 0.20 | 794 / 106 / 18 | 2,081 / 100 / 16 | 0 | 44% |
| `--duration 40s` | 209 | 0.22 | 789 / 108 / 22 | 894 / 209 / 27 | 0 | 40% |
| | 600 | 0.26 | 800 / 128 / 36 | 2,554 / 276 / 37 | 0 | 51% |
| `--fault cut --duration 40s` | 600 | 0.60 | 807 / 130 / 32 | 3,069 / 649 / 34 | 143 | 56% |
| `--fault office --duration 40s` | 1,008 | 0.20 | 904 / 100 / **79** | 3,043 / 229 / 81 | 182 | 80% |

All committed over 3,000 a second before the fault, with no needless election. The office that was cut off held one voter, and the lost one two.
In both runs at 600 the primary was on the slow VM, where it took 1.1 to 1.3 cores; at 1,008, on another, 0.83.
A camp's p99 after a kill varies widely: at 600 it was 2,361 at b218c9c and 1,398 at 69d00d0.
In the two-minute run the median laptop took **0.044 cores** (worst 0.095), 120 MB (132) and 79 MB of disk (87). An idle link of two camps carried 375 B/s, and one of a single camp 195, TCP's acknowledgements included.

### The plot at 19a6b1d

[The plot](scale.svg) shows the four runs of 40 s above. For history, each point had eight replicas and the generator on one VM, which was under a quarter busy.

| replicas | 56 | 209 | 600 | 1,008 |
|-|-|-|-|-|
| the median laptop's cores | 0.113 | 0.058 | 0.046 | 0.045 |
| its memory, MB | 117 | 113 | 114 | 114 |
| its disk, MB | 64 | 61 | 64 | 64 |

| million writes; of them live bookings | 1; 1 | 2; 2 | 5; 5 | 10; 10 | 6; 2 | 10; 2 |
|-|-|-|-|-|-|-|
| a laptop's memory, MB | 92 | 121 | 204 | 343 | 186 | 258 |
| its disk, MB | 34 | 57 | 125 | 238 | 130 | 204 |

Memory is as before, 28 bytes a live booking and 17 a dead write. Disk is 14 to 18% smaller.

## At ae0db0e

We repeated the main runs after the work on [staying camps](staying-camps.md) and [starved camps](starved-camps.md), again on 23 VMs of 8 cores, with the same delay, rates, flags and histories.
Every run is shown. All finished and passed their checks, no read was refused, and the logs we kept hold no warning. **The cut office, the lost office, 1,008 replicas and the plot were not repeated.**

### A link for each camp

Each `small` cluster had five VMs: one for its generator, one for its three voters, and one with its own link for each camp. Up to four ran side by side.
Loss was 0.1% on all three camps' links, from about 2 s before the return, and the drop came after 4.5 MB down.

| `--congestion` | link | `settle_s` | bytes a write, up / down | p99 ms: camp final (2,000) | office final (250) | ack (100) |
|-|-|-|-|-|-|-|
| `auto` | clean | 12.1 | 10.4 / 8.7 | 791 | 48 | 24 |
| `auto` | clean | 12.3 | 10.3 / 8.7 | 774 | 49 | 34 |
| `auto` | clean | 12.6 | 10.1 / 8.7 | 799 | 67 | 65 |
| `bbr` | clean | 12.1 | 10.4 / 8.7 | 1,365 | 52 | 14 |
| `cubic` | clean | 12.1 | 10.4 / 8.7 | 894 | 65 | 15 |
| `auto`, told no rate | clean | 16.8 | 11.4 / 8.8 | 953 | 125 | 26 |
| `auto` | loss; no link from 8.6 to 17.1 s | 26.3 | 11.0 / 9.5 | **2,265** | 110 | 42 |
| `auto` | loss; from 9.1 to 17.1 s | 26.0 | 11.0 / 9.4 | **2,190** | 44 | 32 |
| `bbr` | loss; from 8.6 to 17.1 s | 26.0 | 10.9 / 8.8 | **2,003** | 66 | 37 |
| `cubic` | loss; from 23.1 to 31.6 s | 41.4 | 11.8 / 9.3 | **2,211** | 44 | 32 |

`redo_per_write` was 1.1 to 1.3, and the generators were at most 3 ms late at p99. No VM averaged more than 5.1 busy cores, so the link was the limit.

**On a clean link the staying camps now meet their target**, with 0.8 s where they had 2.0 to 4.7, and `settle_s` is as it was.
**With loss and a drop they still miss it**, in all four runs and by about as much as `auto` did at 19a6b1d (2,156). The one run with a short history that gave [1,329](staying-camps.md#what-we-changed) was not borne out. We have not traced why.
`auto` also took 6% more bytes down in those runs than before (8.9).

Under `cubic` the lossy download left slow start after about 3 s, presumably on a lost packet, and stayed under 400 KB/s until the drop. Its lossy runs at 69d00d0 and 19a6b1d took 26 to 29 s; we take it that they were lucky, and lost no packet so early.

### 600 replicas again

The camps were placed as [before](#600-replicas-on-23-machines), but these were other VMs, which differ up to twofold in speed. Figures for 19a6b1d are in brackets.

| `settle` | `settle_s` | `quiet_s` | p99 ms: camp final | office final | ack | `redo_per_write` | a shared VM over 90% busy for |
|-|-|-|-|-|-|-|-|
| seed 1 | 23.3 (24.0) | 3.3 (1.9) | **11,538** (11,231) | 164 (149) | 24 (33) | 1.7 (3.3) | 3 to 19 s |
| seed 2 | 21.0 (20.1) | 1.1 (1.1) | **8,904** (8,245) | 126 (183) | 36 (23) | 1.8 (3.2) | 1 to 17 s |
| the mass return | 54.4 (52.5) | 1.4 (1.0) | **26,498** (over 30,000) | **1,042** (444) | **233** (141) | 2.7 (17.4) | 20 to 47 s |

**Redo is now within its target, and the median wait has nearly halved, but neither `settle_s` nor the p99 has improved.** A camp's median was 795, 789 and 1,336 ms, against 1,430 for seed 2 and 2,600 in the mass return.
The shared machines were again the limit: the last to catch up held three camps. The returning camp was done after about 13 s. The staying camp with a VM of its own
was within 10,000 commits of the voters after 10, 11 and 18 s (6, 11 and 18). So the fall in p99 from 11.0 to 6.7 s that [one starved camp](starved-camps.md) showed did not appear here.

**The offices and acknowledgements were slower in the mass return.** The primary shared its VM with another voter, and that VM peaked at 7.2 busy cores. One run can't tell that from a change in the product.
The 400,000 writes were committed within 15 s, and the primary was killed at 22. Cut-off camps on one VM again exchanged their backlogs.

| `surge` | commits a second | p99 ms: camp final | office final | ack |
|-|-|-|-|-|
| before the kill | 3,027 | 777 (800) | 98 (128) | 24 (36) |
| the 10 s after it | 3,015 | 1,569 (2,554) | 239 (276) | 33 (37) |

`failover_s` was 0.20 and `quiet_s` 1.0, with no needless election. The median laptop took **0.042 cores** (worst 0.095), 118 MB (worst 126) and 78 MB of disk (worst 87); the primary 0.90 cores.
The camps' VMs were 23% busy, and 45% at worst, so they were not the limit. **Restarting BBR every 4 s cost nothing that we can see**: those VMs had been 27% busy,
and an idle link of two camps carried 372 B/s with TCP's acknowledgements, where it had carried 375.

## 600 replicas with the second core

**At this size the second core is slower than the first.** We ran f4b4bf0 and 3a356a2 in turn on the same VMs, each with its own `emberlab`, and told neither any rates.
Every run is shown, in its order within each table. All had seed 1, finished and passed their checks. We had no time left for 1,008 replicas.

There were 42 VMs: one of 8 cores for the generator, one of 6 for each voter, one of 8 for the busiest camp, two of 8 for the last camp, and one of 4 for each other camp.
That is roomier than the 23 VMs above, so compare only within this section. Delay, rates and queues were [as before](#the-method) and in force from the start, with all voters 30 ms apart.
Each of the last camp's VMs had a link, but the second carried at most 0.03 MB in a return. A cut dropped every packet silently.

The links returned within 0.15 s of the start of the clock, and in the mass returns from 0.34 s before it to 0.16 after. The others had then been writing for about 6 s.
The primary died 1.2 to 1.4 s after the harness asked for that. Processor time and peak memory were read from `/proc` twice a second. "Busy" includes time that a VM's host withheld.

### One camp returns, with both cores

`settle --size full --history 200000`. The aims were 16 s, 2,000 ms at the other camps, half the first core's processor time at an onlooker, and 250 MB.

| commit | `settle_s` | p99 ms: camp final | office final | ack | `first_result_s` | `redo_per_write` | median onlooking laptop: CPU s | median returning laptop: CPU s | its peak MB (worst) |
|-|-|-|-|-|-|-|-|-|-|
| f4b4bf0 | **23.5** | **2,297** | 118 | 148 | 3.8 | 10.2 | 2.45 (1.22) | 12.2 | **470** (514) |
| 3a356a2 | 16.9 | 2,991 | 168 | 45 | | 1.2 | 2.04 (1.24) | 5.9 | 281 (289) |
| f4b4bf0 | **26.2** | **2,885** | 148 | 188 | 3.8 | 10.6 | 2.62 (1.29) | 14.5 | **447** (474) |
| 3a356a2 | 17.7 | 3,307 | 252 | 104 | | 1.2 | 2.12 (1.23) | 5.6 | 281 (286) |
| f4b4bf0 † | **23.2** | **2,252** | 170 | 191 | 3.7 | 10.7 | 2.48 (1.32) | 12.7 | **468** (500) |
| 3a356a2 | 17.5 | 3,321 | 195 | 28 | | 1.2 | 2.06 (1.25) | 5.4 | 282 (291) |

Processor time is over the return, which is longer for f4b4bf0. The figure in brackets leaves out what the laptop would have used at its rate of the 3 s before, and so estimates the cost of the flood alone.
The old harness doesn't report `first_result_s`. In the run marked † two laptops were being profiled.

**The flood costs an onlooker as much as it did, and the returning camp over twice as much.** That camp decided `settle_s` at f4b4bf0: `own_results_s` was the same to a tenth of a second.
In the profile of one of its laptops, taking commits was 42% of 13.2 s, replay 18% and the collector 10%. Its link carried 10.9 to 11.0 MB down, against 10.2.
The other camps' p99 is a little better, but is taken over a longer time.

The returning camp's VMs were 52 to 74% busy at f4b4bf0, and over 90% for 2.5 to 9.5 s; at 3a356a2 they were 39 to 47% busy. So a laptop with cores of its own would lose less time.
The median staying camp's VM was 48 to 58% busy and the worst 83%, over 90% for up to 14 s. No voter's passed 45% on average.
The generator was at most 1.3 ms late at p99, but 46 ms in the second run of 3a356a2.

### Twenty camps return

The same with `--returning 20 --backlog 20000 --kill-primary`. The aims were 30 s, 5,000 ms at the other camps and 250 at the offices.

| commit | `settle_s` | `quiet_s` | p99 ms: camp final | office final | ack | `redo_per_write` | primary killed at | median returning laptop: CPU s; peak MB | MB down, median returning camp |
|-|-|-|-|-|-|-|-|-|-|
| f4b4bf0 | **88.1** | 5.9 | **17,069** | **2,286** | 419 | 32.3 | 27 s | 14.2; 202 | 27.8 |
| 3a356a2 | 43.1 | 2.0 | 13,756 | 667 | 248 | 1.8 | 19 s | 6.9; 133 | 12.6 |

The returning camps' VMs were the limit in both: the median one was over 90% busy for 59 s and for 28.5 s. The voters' were at most 46% busy. The generator was 6 and 47 ms late at p99.
At f4b4bf0 `first_result_s` was 4.0 and `own_results_s` 32.2, and one read was refused.

**At f4b4bf0 honest peers were taken for liars.** About 26 s in, just before the kill, all 17 replicas of each of 17 camps logged "backing off from a peer", because "it claims a way to the primary, but brings no beacon":
laptops of their server, and servers of their voter. The two such camps that we looked at had taken 10 MB by then, and went on to take 16 MB more in the next 30 s.
We guess that a beacon waited behind the catch-up on a starved machine, and that laptops then fetched over the link for themselves. We have not traced it. No other run logged a warning.

### `surge` with both cores

`surge --size full --duration 40s`, with the usual history. The aims were 0.03 cores and 100 MB.

| commit | median laptop: cores (worst) | MB (worst) | p99 ms: camp final / office final / ack | the same in the 10 s after the kill | `failover_s` | the primary's cores |
|-|-|-|-|-|-|-|
| f4b4bf0 | **0.050** (0.190) | **128** (157) | 817 / 111 / 25 | 1,831 / 462 / 26 | 0.48 | 0.92 |
| 3a356a2 | 0.042 (0.111) | 112 (121) | 776 / 95 / 23 | 1,660 / 263 / 20 | 0.24 | 1.04 |

Both committed about 3,030 a second, with no needless election and no refused read. The camps' VMs were 25 and 21% busy, and 54% at worst.
In the run of f4b4bf0 one voter's host withheld 39% of its time, which may have slowed the offices and the failover.
