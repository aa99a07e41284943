# The figures of the first version

**Decision.** We keep every measurement of the first core here, apart from [the present figures](../docs/performance.md), so that the two can be compared.

**Figure.** The first core settled a returning camp in 9.3 s, against 32.2 s for the baseline.

**We would undo** this separation only by measuring the same cases again. Until then, these figures say nothing certain about the present core.

**What is gone.** The first core is gone. Commit 3a356a2 is the last that has it.

## In short

A camp comes back with 200,000 blind writes, a million commits behind, on a 600 ms link of 10/2 Mbit/s.
**It settles in 9.3 s, against 32.2 s for the plain first version**, and sends about a quarter of the bytes.
With real packets the same return takes 12.1 to 12.6 s on a clean link whose rates the camp has been told, and about 17 s otherwise.
[Several targets are missed](#every-target), above all a laptop's CPU, memory against history, and how long other camps wait during a return when their machines are full or their links lose packets.

![A camp's return over time](first-return.svg)

The plot is of `settle --size small --seed 80 --timeline return.csv` at `19a6b1d`, drawn by `emberlab plot return return.csv`. [internal/lab/bench/README.md](../internal/lab/bench/README.md) defines every field. Latencies are in ms.
Commands begin with `bin/emberlab bench`, after `go build -o bin/ ./cmd/...`. The final product is `1ab1759`. Runs on VMs are of `ae0db0e`, which lacks one fix to how a spare voter dials. Figures that were not measured again are from `19a6b1d`, and say so.

## Against the baseline

Measured in alternating runs on a quiet machine (32 cores, AMD EPYC, virtual), with emulated links: three runs of each commit,
and a new seed for each pair. Every run passed its checks of the answers. Cells give the median (and the worst).

```sh
git worktree add ../baseline 252374d && (cd ../baseline && go build -o bin/ ./cmd/...)
for seed in 9401 9402 9403; do    # surge: 8401 8402 8403
  for build in ../baseline .; do $build/bin/emberlab bench settle --size small --seed $seed; done
done
```

Formats have changed, so each commit runs with its own harness. The timed traffic and the definitions are the same. The newer harness prepares the untimed
part differently, polls no laptop while `surge` measures its cores, and restarts a connection from one packet after a cut.

| `settle --size small` | baseline, `252374d` | `1ab1759` |
|-|-|-|
| `settle_s` | 32.2 (32.4) | **9.33 (9.36)** |
| `link_floor_s` | 29.6 (29.8) | 7.88 (7.94) |
| bytes a write, up | 36.8 (37.1) | 9.8 (9.9) |
| bytes a write, down | 30.3 (30.4) | 8.5 (8.5) |
| final p99 at another camp | 967 (1,299) | 840 (864) |
| final p99 at an office | 197 (198) | 118 (120) |
| ack p99 | 39 (40) | 15 (17) |
| read p99 | 20 (26) | 14 (22) |
| reads refused | 0 (0) | 0 (0) |
| `redo_per_write` | 17.7 (22.4) | 1.19 (1.21) |
| `changed_results` | 122,822 (123,446) | 98,182 (98,886) |
| `quiet_s` | 0.72 (1.07) | 0.77 (0.79) |
| busy cores of 32 | 8.4 (8.7) | 10.5 (10.7) |

The link is the limit, not the machine. An earlier set gave 32.6 (33.3) against 9.28 (9.28) at `19a6b1d`, so the changes since have not made this return faster.
In a still earlier one, a run of the baseline took 61.5 s and sent twice the bytes; we did not find out why.

**With `--link lan --missed 0`** and the same seeds, `1ab1759` settled in 1.70, 1.55, 1.76 s, one run after another. The final p99 at an office was 126 (137), ack p99 41 (55),
and 20.4 (20.9) cores were busy, so the machine is part of the limit. In earlier alternating runs `19a6b1d` took 1.92 s (2.35), and the baseline 16.1 (20.1); in the baseline's two slower runs the generator was 0.6 and 3.1 s late at p99.

| `surge --size small` | baseline, `252374d` | `1ab1759` |
|-|-|-|
| `commits_per_s` | 3,019 (3,019) | 3,023 (3,022) |
| ack p50 / p99 / p99.9 | 1.3 / 7.7 / 14 (1.3 / 7.8 / 15) | 1.2 / 4.6 / 18 (1.3 / 5.2 / 23) |
| final at a camp | 696 / 739 / 759 (696 / 740 / 760) | 719 / 770 / 785 (720 / 771 / 786) |
| final at an office | 81 / 130 / 148 (81 / 130 / 150) | 66 / 91 / 95 (67 / 91 / 96) |
| read p99 | 6.3 (6.6) | 12 (14) |
| after the kill: ack | 1.2 / 8.6 / 26 (1.2 / 30 / 101) | 1.2 / 4.5 / 18 (1.3 / 5.0 / 20) |
| after the kill: final at a camp | 703 / 1,008 / 1,387 (712 / 1,193 / 1,440) | 704 / 1,248 / 1,401 (709 / 1,319 / 1,453) |
| after the kill: final at an office | 66 / 216 / 268 (68 / 234 / 278) | 36 / 195 / 240 (36 / 216 / 247) |
| after the kill: reads refused, of about 6,000 | 0 (80) | 0 (73) |
| `failover_s` | 0.14 (0.19) | 0.17 (0.18) |
| needless elections | 0 (0) | 0 (0) |
| the primary's cores | 0.55 (0.55) | 0.60 (0.61) |
| the median laptop's cores; the busiest's | 0.35 (0.35); 0.51 (0.51) | 0.20 (0.21); 0.29 (0.31) |
| its memory, MB; the largest | 168 (169); 171 (172) | 137 (137); 140 (142) |
| its disk, MB; the largest | 88 (88); 89 (89) | 75 (76); 76 (76) |
| `idle_bytes_per_s` | 122 (127) | 122 (127) |
| `quiet_s` | 0.72 (0.74) | 0.76 (1.21) |

The machine was not the limit: 5 to 7 cores were busy, and the generator at most 1.0 ms late at p99. A camp's final results come about 25 ms later than the baseline's, and later at p99 after the kill; reads are slower at p99.
At this size 15 replicas take all the writes that 595 share at `full`, so cores don't compare with the target.

**The ceiling** of three voters, at `19a6b1d`, was 90,000 writes a second in all three runs of `ceiling --size small --rate 48000` (seeds 8201 to 8203), with a p99 of 199 to 216. Nearly all its clients
wait for their commits; traffic that wants tentative results has a lower ceiling, [about 33,000 when last measured](primary.md#the-ceiling-and-the-cliff-behind-it).

## What each gain cost

These come from the journal, mostly from a busy machine; each entry has the details.

| change | gain | cost |
|-|-|-|
| [Columns on far links](bytes-on-the-link.md), with three small changes | `settle_s` 32.2 to 12.7 | 2 to 8 MB for each end and direction; about 1,450 lines |
| [A layer for short tails](replay.md) | redo 21 to 1.1, in one process | 9 MB for 10,000 writes, down from 21; about 1,200 lines |
| [Deferring backlogs, and a pipeline at the primary](primary.md) | `settle_s` 12.7 to 9.9 | a second copy of the state on the primary |
| [No tentative result for who waits; no pinning at voters](primary.md#the-ceiling-and-the-cliff-behind-it) | ceiling 33,000 to 48,000 a second | a full voter's tentative reads lag for a moment |
| [A voter puts off its own writes from 1,024](primary.md#the-ceiling-and-the-cliff-behind-it) | ceiling 48,000 to 84,000 | beyond that many, an acknowledgement waits for the commit |
| [A prelude during the handshake](first-round-trips.md) | the upload ends about 0.6 s sooner | about 320 lines, and a second connection |
| [A second round on columns](bytes-on-the-link.md) | 10.1 to 9.8 bytes up | about 280 lines; 8 to 16% more CPU to code |
| [Applying a flood](applying-a-flood.md) | a returning laptop takes a fifth to a quarter less CPU | it peaks 35 to 50 MB higher |
| [Applying ranges in slices](time-to-settle.md#acknowledgements-during-the-return), with two small changes | ack p99 109 and 83 to 16 and 36 | not measured |
| [Keeping the staying camps' windows open](staying-camps.md) | their p99 with real packets, from 2 to 4 s to about 1; no gain with loss | rests on how Linux's BBR starts; a voter's death in a flood is noticed up to 1.6 s later |
| [Passing over held resources, and packing unsaved blocks](starved-camps.md) | a starved laptop takes a quarter less CPU in a flood; at 600 replicas redo halved, but p99 stayed | tails of 5,000 to 12,000 writes take 40 to 70% more |
| [Joining short blocks](a-trickle.md) | a laptop that missed 190,000 single commits catches up in 0.7 s, from 18 | about 100 lines |
| [Restoring history in bulk and in stages](laptop-cost.md) | reads after a restart in 2.4 s, from 6 to 7 | a start peaks about 90 MB higher |
| [Waking less, and lighter compression](laptop-cost.md) | a laptop's cores 0.055 to 0.042; after signatures, 0.063 to 0.052 | 1 MB of disk; neighbours see a write up to 60 ms later |
| [Packed tables](packed-tables.md) | heap 77.5 to 60.2 MB | applying is 18% slower |
| [Signed commits](signed-commits.md) | a laptop can't forge history | 104 bytes and about 60 µs a block |
| [Signed writes](signed-writes.md) | a relay can't forge writes | 3 to 4% more bytes up; for 200,000 tentative writes 21 MB of disk, and 55 MB of memory after a restart |

Lines were counted apart only where shown. In all, the Go code without tests, lab and model grew from 14,300 to 33,500 lines, features and fixes included.

The prelude, the second round on columns and the work on floods were also timed together, in three alternating pairs with `--history 300000` and seeds 500 to 502, `bb040d9` against `1b38793`:
`settle_s` went from 10.24 (10.34) to 9.48 (9.50), and on `lan` from 2.53 (3.69) to **2.14 (2.34), which is over the target**. The host withheld time in the first pair.

**Signatures, rights and changing voters cost `settle` under 5%.** One alternating pair with `--seed 43` gave 10.11 s at `b218c9c`, before them, and 10.36 s at `9950030`.
In `surge`, a camp's p99 after the kill was then 5 to 23% worse. That figure is noisy: it ranges from 860 to 1,361 between runs of the baseline alone.

## The hard variants

Single runs of `settle --size small --history 300000` with the options shown, on a 32-core machine with emulated links. Every answer was right.

| options | commit | result | also |
|-|-|-|-|
| `--drops 2 --seed 81`; `--seed 82` | `19a6b1d` | 9.1% more bytes; 8.8% | 30.5 s each, 16 of them without a link |
| `--crash-server --seed 83` | `19a6b1d` | 6.1% more bytes; 12.2 s | in that camp, ack p99 491 and read p99 2,011; 12 of 249 reads refused |
| `--thrash --seed 84` | `19a6b1d` | 0.126 cores of replay; ack p99 54, read p99 28 | over the whole return, final p99 was 5,130 at other camps and 3,993 at offices (below) |
| `--join --seed 85` | `19a6b1d` | 3.0 s; 2,977 bytes on the camp's link | an idle link takes about 400 in that time |
| `--returning-link thin --seed 87`, beside other tests | `ae0db0e` | 220 s, over a floor of 218; `quiet_s` **81**; redo 3.8 | final p99 at other camps 771 before and 804 during, at offices 93 and 109 |

- **A crash.** Acknowledgements have since fallen to [121 to 373 at p99](restart-during-a-return.md), on a busy machine. The refused reads are at the restarted server, which must catch up before it answers.
- **Thrash.** The long waits were [a bug in the link emulator](link-emulation.md#a-syn-that-blocked-an-office), mended in `0f79a44`. One run of `--thrash --history 100000 --missed 250000 --seed 84` then gave
  a final p99 of 823 at other camps and 117 at offices, with no election, and 0.089 cores of replay. The figures of `19a6b1d` are from before that.
- **A join.** The laptop sends nothing over the satellite. A later run counted 472 bytes in 3.5 s; the 2,977 were most likely sent again on connections that had died in the cut.
- **`thin`** took 338 s at `19a6b1d`, because the camp [kept an old view for minutes](when-to-rebase.md). Writes now stop sooner, with half a million commits still to fetch, which is why `quiet_s` rose from 18.

At `19a6b1d`, `restart --size small --seed 86` took writes after 0.45 s and served reads after 2.1 s among its neighbours, and after 0.50 and 2.5 s alone.

Drops once cost 18%, and [earlier runs](resuming.md#counting) of a crash up to 10.2%. Most of the fall for drops is a correction of the emulator, which had sent a whole window again on a dead connection, and not a better product.
A meter at the sender would also count what is put into a dead link: about 17% for two drops, by reckoning. Under thrash, readers saw commits up to 13 s late at `330d819`.

## Real packets

`settle --size small --cluster plan/lab.json` at `ae0db0e`, on [VMs](../internal/lab/README.md#on-several-machines) of 8 cores, with a VM and a link for each camp: real TCP, 1,500-byte packets, 600 ms, 10/2 Mbit/s.
Camps ran with `--uplink-kbit 2000 --downlink-kbit 10000`, as [advised](../docs/operations.md). Each figure is one run, and every run is shown; [the journal](separate-machines.md#at-ae0db0e) has the set-up.

| | target | `--congestion auto`, the default | `bbr` | `cubic` | `auto`, told no rate |
|-|-|-|-|-|-|
| clean: `settle_s` | 25 | 12.1, 12.3, 12.6 | 12.1 | 12.1 | 16.8 |
| other camps' p99 to a final result | 2,000 | 791, 774, 799 | 1,365 | 894 | 953 |
| 0.1% loss and one drop of about 8 s: `settle_s` | 60 | 26.3, 26.0 | 26.0 | 41.4 | |
| other camps' p99, whose links lose packets too | 2,000 | **2,265, 2,190** | **2,003** | **2,211** | |

The link was the limit, not the machines. The p99 at an office was at most 125, and that of acknowledgements at most 65.

## 600 replicas

`--size full --cluster plan/lab.json` on 23 VMs of 8 cores, with the same links and flags. Most camps shared a VM **and its link** with one or two others (at 1,008 replicas, up to four).
Each row is one run, and every run at `ae0db0e` is shown. [The journal](separate-machines.md#600-replicas-again) has the details, and earlier runs, failed ones too.

| | commit | result | p99: final at a camp / at an office / ack | the machines |
|-|-|-|-|-|
| `settle` | `ae0db0e` | 23.3 s; `quiet_s` 3.3 | **11,538** / 164 / 24 | the limit: other camps' VMs were over 90% busy for up to 19 s |
| `settle --seed 2` | `ae0db0e` | 21.0 s; `quiet_s` 1.1 | **8,904** / 126 / 36 | likewise, for up to 17 s |
| `settle --returning 20 --backlog 20000 --kill-primary` | `ae0db0e` | 54.4 s | **26,498** / **1,042** / **233** | likewise, for up to 47 s; the primary's was nearly full |
| `surge` | `ae0db0e` | 3,027 commits/s, no write refused; `failover_s` 0.20 | 777 / 98 / 24 | not the limit; the camps' at most 45% busy |
| `surge --fault cut --duration 40s` | `19a6b1d` | `failover_s` 0.60 | 807 / 130 / 32 | not the limit; 56% |
| `surge --fault office --duration 40s`, 1,008 replicas | `19a6b1d` | `failover_s` 0.20 | 904 / 100 / **79** | perhaps the limit; 80% |

In `settle` the returning camp had three VMs, and was done in about 13 s. The rest of the time went to the other camps, whose replicas had as little as a sixth of a core each.
`redo_per_write` was 1.7 and 1.8, and 2.7 in the mass return. There the p99 at an office and of acknowledgements had been 444 and 141 at `19a6b1d`; one run can't tell whether the product or the VMs have changed.

`surge`'s latencies are from before the fault. In the 10 s after it, a camp's p99 was **1,569, 3,069 and 3,043** in the three rows, and 0, 143 and 182 of about 6,000 reads were refused.
In plain `surge` the median laptop took **0.042 cores** (worst 0.095), 118 MB (126) and 78 MB of disk (87), and an idle link carried 186 B/s.
On one 32-core machine `surge --size full` collapsed at `6308424`, with all cores busy, and was not tried again.

![Cost against replicas and against history](scale.svg)

[Single runs](separate-machines.md#the-plot-at-19a6b1d) of [these commands](../internal/lab/bench/README.md#cost-against-replicas-and-against-history) at `19a6b1d`, on the same VMs.
Nothing grows with the cluster; cores fall because each laptop takes fewer of the writes. Memory does grow with dead history: 2 million live bookings take 121 MB alone, and 258 MB among 10 million writes.

## Every target

A dagger (†) marks a figure from `19a6b1d` or before.

| a camp returns, at size `small` | target | measured | verdict | bottleneck |
|-|-|-|-|-|
| `settle_s` | 20, and floor + 5 | 9.3, floor + 1.4 | met | |
| bytes a write, up / down | 16 / 13 | 9.8 / 8.5 | met | traffic whose ids are all UUIDs would take 25 |
| final p99 at another camp | 2,000 | 840; with real packets 774 to 1,365; with loss 2,003 to 2,265 | met; **missed** with loss | not traced |
| final p99 at an office | 250 | 118; with real packets at most 125 | met | |
| ack p99 at the returning camp | 100 | 15 | met; **121 to 373** when its server crashes | the restarted server opens its folder and loads its tail |
| its reads are answered | all | all | met; **4 to 10% refused** when its server crashes | a replica that restarts must catch up before it answers |
| `redo_per_write` | 3 | 1.19 | met; **3 to 4** under thrash on a busy machine, and **3.8** on `thin` | a long tail is replayed whole |
| the backlog on `lan` | 2 s | 1.70, 1.55, 1.76 | met | [serial work at each replica](primary.md#the-lan-return-what-is-left-in-the-way), with 18 on one machine |
| bytes sent again, two drops | 10% | 8.8 and 9.1% † | met with little margin; **missed** by a meter at the sender, at about 17% | what is in flight, and the dictionaries |
| bytes sent again, server crash | 10% | 6.1% † | met | |
| thrash: replay; ack and read p99 | 0.15 cores; 100 | 0.126; 54 and 28 † | met | |
| an empty laptop joins | nothing extra on the link | 3 KB †, and 472 bytes in a later run, against 400 when idle | met; the rest was probably not the laptop's | |
| `thin` finishes | | 220 s | met | the link |
| `thin` holds no other camp up | | see [above](#the-hard-variants) | met | |
| real packets, clean; with loss and a drop | 25 s; 60 s | 16.8; 41.4 at worst | met | |
| `blind_changed_pct`, `--keep-shown` | 20 | 20.7 and 21.6 | **missed** | [real clashes are 18.6](holds.md#measured), and the rest were answered `pending` |
| the same with `--holds`; others' rejections | 10; 2 points more | 9.5; 1.1 more | met | |

| 600 replicas | target | measured | verdict | bottleneck |
|-|-|-|-|-|
| commits a second, none refused | 3,000 | 3,027 | met | |
| final p99, camp / office | 1,000 / 250 | 777 / 98 | met | 1,569 / 239 in the 10 s after the primary's death |
| ack p99 | 50 | 24 | met | 79 with 1,008 replicas † |
| all 600 on one machine | holds | collapsed at `6308424` | **missed** | the test machine's 32 cores |
| `failover_s`, primary killed | 1 | 0.20 | met | |
| primary cut off; an office lost | 1 | 0.60; 0.20 † | met | |
| a laptop's cores | 0.02 | 0.042; 0.095 at worst | **missed** | [a flat profile](laptop-cost.md): every laptop checks and applies every commit |
| its memory | 150 MB | 118; 126 at worst | met | over 400 with 200,000 tentative writes |
| its disk | 100 MB | 78; 87 at worst | met | |
| restart: writes; reads (`restart --size small --seed 86`) | 1 s; 3 s | 0.50; 2.5 † | met | needs idle cores |
| an idle link, at 18 and 600 replicas and after 10,000 starts | 200 B/s | 122 emulated; 186 with real TCP at 600 | met; the starts were [simulated](partners.md) | |
| a laptop takes over the uplink | 5 s | 2.4; 3.8 if the server hangs | met, simulated at an earlier commit | |
| `settle_s`; `quiet_s` | 25; 5 | 23.3 and 21.0; 3.3 | met | meanwhile other camps wait **9 to 12 s** at p99, on full machines |
| mass return | 60 s | 54.4 | met | meanwhile other camps wait **26 s** at p99 and offices **1 s**, on full machines |
| ceiling, of three voters | 50,000/s | 90,000 † | met | for clients that wait for their commits |
| cost against replicas | flat | no growth at 56, 209, 600 and 1,008 † | met | |
| memory against history, to 10 million | follows live bookings | 28 bytes a live booking, but 17 a dead write † | **missed** | every id stays in memory, to recognise retries |

## How large a backlog settles within 60 s

On the emulated `geo` link P7 held up to **800,000 writes, or 7.7 MB**, which settled in 34.8 s. With 1.2 million (11.5 MB) it took 62.8 s, over a floor of 45.8.
Each camp had also missed a million commits. These are [single runs](../spec/limits.md) at `1fef5d6` on one 8-core machine, which was nearly full and may have been a limit:
`settle --size small --camps 2 --history 200000 --rate 1000 --backlog 800000 --seed 1`.
With real packets only 200,000 writes were measured: at worst 41 s, with loss and a drop. On `thin` even those take too long.
