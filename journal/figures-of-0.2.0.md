# The figures of release 0.2.0, and the first of 0.3.0

A camp comes back with 200,000 blind writes, a million commits behind, on a `geo` link: 600 ms, with 10 Mbit/s down and 2 up.
[The present release](#the-present-release) has had only the first benchmark run. These figures are older, with misses in bold. [internal/lab/bench/README.md](../internal/lab/bench/README.md) defines every field, and [docs/testing.md](../internal/lab/README.md#links) the links.
Where a cell has three figures, they are every run.

| | aim | f4b4bf0 | first version, 3a356a2 | baseline, 252374d |
|-|-|-|-|-|
| Time to settle, 18 replicas, emulated link | 9.4 s | **10.95, 11.03, 11.06** | 9.34, 9.38, 9.47 | 31.9, 32.1, 32.1 |
| The link alone would take | | 8.5 s | 7.9 | 29.5 |
| Bytes a write, up and down | | 10.6 and 10.0 | 9.8 and 8.9 | 36.7 and 32.1 |
| The camp's first final result | 3 s | 2.34, 2.42, 2.42 | when it had caught up | |
| Its last one | as it settles | within 10 ms of that | | |
| The slowest urgent booking | 3 s | 2.07, 2.09, 2.18 | | |
| p99 of acknowledgements in that camp | 100 ms | 89, 90, **125** | 15, 17, 21 | 42, 61, 67 |
| p99 of reads there | 100 ms | **121, 146, 198** | 13, 20, 50 | 21, 44, 46 |
| p99 to a final result at another camp | 2 s | 1.04, 1.06, 1.11 | 0.86, 0.89, 0.89 | 1.36, 1.38, 1.39 |
| The same at an office | 250 ms | 202, 213, 234 | 120, 128, 132 | 200, 202, 214 |
| A returning laptop's peak memory | 250 MB | **406, 406, 408** | 276, 278, 288 | |
| Time to settle, 18 replicas, real packets, told no rates | 14 s | **15.1, 15.3, 16.3** | 16.8, once, on VMs | |
| The first result; the slowest urgent booking, at worst | 5 s; 5 s | 3.8; 3.0 | 12.5 for the first | |
| Time to settle, 600 replicas, real packets | 16 s | **23.2, 23.5, 26.2** | 16.9, 17.5, 17.7 | |
| p99 to a final result at other camps meanwhile | 2 s | **2.25, 2.30, 2.88** | 2.99, 3.31, 3.32 | |
| What that return costs a laptop of another camp | half of 3a356a2 | **1.22, 1.29, 1.32 CPU-s** | 1.23, 1.24, 1.25 | |
| Twenty camps return, and the primary is killed; once | 30 s | **88** | 43 | |
| p99 at other camps and at offices meanwhile | 5 s; 0.25 s | **17.1; 2.3** | 13.8; 0.67 | |
| A laptop in `surge` with 600 replicas; once | 0.03 cores, 100 MB | **0.050, 128** | 0.042, 112 | |
| `surge` with 18 replicas: p99 of acknowledgements | 50 ms | 15, 15, 41 | 8, 8, 8 | 8, 9, 17 |
| p99 to a final result at a camp | 1 s | 0.80, 0.81, 0.81 | 0.77, 0.77, 0.78 | 0.74, 0.74, 0.75 |
| The longest gap when the primary is killed | 1 s | 0.14, 0.18, 0.19 | 0.14, 0.14, 0.14 | 0.16, 0.18, 0.21 |
| A laptop's cores, at 200 writes a second | | 0.27, 0.28, 0.28 | 0.21, 0.21, 0.21 | 0.32, 0.32, 0.36 |
| Time to settle at 1% loss, with the camp on CUBIC | 25 s | 23.4 | | |
| The first result on emulated `thin` | 6 s | **6.5** | 182 with real packets | |
| Blind bookings that change, with `keep` | 20% | **20.7 and 21.6** | 43 without it | |
| The same with holds; more rejections for others | 10%; 2 points | 9.5; 1.1 | | |
| A laptop's memory for 2 million live bookings, alone and among 10 million writes | a fifth more | 109 and 129 MB | 121 and 258 | |
| Commits a second of three voters on one VM of 8 cores | 30,000 | 42,000 | 60,000 | |

**That version tells crews more, and sooner, but it settles later than the first.** A returning laptop takes about twice the processor time, and with 17 of them on two machines that is what limits a return.

![A camp's return over time](return-of-0.2.0.svg)

The dotted line is when crews hear. The first 40,000 results go ahead of the log, and the rest come with it, since [on this link it is close behind](end-of-a-return.md).
The plot is of the median run, rounded and sampled every 0.3 s.

## The present release

These are three alternating runs of `emberlab bench settle --size small --history 200000 --seed 7`, on a machine of 32 cores that ran nothing else. Every answer was right.

| | aim | the same rules before the work on speed, 2e7a3339 | 9a210024 |
|-|-|-|-|
| Time to settle | 9 s | 13.84, 14.11, 15.05 | **11.05, 11.16, 11.29** |
| The link alone would take | | 9.36, 9.37, 9.37 s | 8.22, 8.22, 8.26 |
| Bytes a write, up | | 10.87, 10.94, 10.94 | 10.22, 10.22, 10.27 |
| Bytes a write, down | | 11.17, 11.18, 11.20 | 9.33, 9.34, 9.34 |
| The camp's first final result | 3 s | 2.19, 2.28, 2.54 | 2.09, 2.20, 2.30 |
| The slowest urgent booking, queued or not | 3 s | 5.81, 5.96, 7.01 | **3.08, 3.16, 3.28** |
| p99 of acknowledgements in that camp | 50 ms | 144, 510, 527 | 42, **63, 74** |
| The same, if `pending` counts as a miss | 50 ms | | 43, **77, 82** |
| p99 of reads there | 50 ms | 2,005, 2,010, 2,015 | 31, 48, **58** |
| Reads that were refused there | 0 | 6, 8, 18 | 0, 0, 0 |
| A returning laptop's processor time for a million commits, with its own crews' requests | 1.2 s | | **7.68, 7.73, 7.79** |

Release 0.2.0, at 172bb3d7, took 11.75, 11.86 and 11.86 s in another set of runs. [The journal](following-the-log.md) has where a laptop's time still goes.

The rest of this section is of 0.2.0, and compares it with 74392d7, from before [its fixes](bugs/README.md#since-74392d7).

A cut-off laptop takes 28 to 40% more processor time for its camp's writes, and its server no more. Such a camp kept up 500 writes a second, but flat out it took about 1,500 in place of 2,700. These are single runs on an overloaded machine.

### Twenty camps at once

Twenty of 22 camps return together with 20,000 writes each, and the primary is killed halfway. That is 113 replicas on one quiet machine of 32 cores, in three alternating runs, with the worst in bold.

```sh
emberlab bench settle --size small --camps 22 --returning 20 --backlog 20000 --kill-primary --history 200000 --seed 7 --stop-writes
```

| time to settle | before, 74392d7 | after |
|-|-|-|
| Writes stop at the heal, as P7 has it | **53.0**, 46.6 s, and a run that failed its check of the answers | **50.1**, 49.4, 46.4 at 42a7b5d |
| Writes go on, without `--stop-writes` | **98.1**, 98.0, 91.9 s | 111.1, **175.9** at 6473c4f, and a run that we cut off after 800 s in all |

The links alone would take 10 to 13 s. The machine is the limit: 25 to 27 of its cores were busy, and with writes going on even an office waited 33 to 92 s for a final result, at p99.
The failed run had a `superseded` result that today's model doesn't allow, and we did not trace it.

**On a machine that is so full, the fixes cost much.** With writes going on, the whole command took 708 and 776 s in place of 384 to 401, and twice the processor time. With writes stopped it took 435 to 476 s in place of 280 to 313.
Most of that comes before the heal, while the camps are cut off. They go on writing for longer, and so bring back two or three times the bytes. We have not traced the cost to single fixes, nor repeated this with a machine for each camp.

### A camp that is short of processors

A camp's 17 processes share three cores, and return a million commits behind. These are four runs each, in two alternating series on different cores, with the worst in bold.
Other work overloaded the machine and shared those cores, so the bytes say more than the seconds.

| | before, 74392d7 | after |
|-|-|-|
| Back-offs from honest peers | 24, **46**, 17, 36 | 0, 0, 0, 0 |
| MB down, for some 9.5 | **33.2**, 25.6, 18.1, 26.8 | **9.9**, 9.5, 9.5, 9.6 |
| Time to settle | about 125, **177**, 95, 90 s | **146**, 89, 84, 65 |
| The machine's load at the end, on 32 cores | 210, 184, 159, 94 | 347, 238, 184, 60 |
| The camp's CPU-seconds, where measured | 245 and 263 in the last two | 199 in the last |

**Such a camp still misses 60 s, because its processors are full.** In the last run they were 98% busy with it. Each replica needs about 12 CPU-seconds for a million commits, so 17 need four cores or more between them.

```sh
emberlab bench settle --size full --camps 1 --history 20000 --backlog 20000 --rate 500 --starve 0-2 --keep --dir runs
grep -r 'backing off' runs/*/logs | wc -l
```

Make the folder `runs` first, and keep other work off those cores. For the runs before, add `--binary` with a build of 74392d7. [The journal](bugs/a-slow-hub-was-taken-for-a-liar.md) has more.

## How these were measured

The rows with 18 replicas are alternating runs on a quiet machine of 32 cores. The first version alternated with the present one, and in another set with the baseline, where it took 9.41 to 9.53 s.
Every run passed its checks of the answers. They had a tenth of the default history.

```sh
git worktree add ../first 3a356a2
for build in ../first .; do (cd $build && go build -o bin/ ./cmd/...); done
for run in 1 2 3; do
  for build in ../first .; do
    $build/bin/emberlab bench settle --size small --history 200000 --seed 7
    $build/bin/emberlab bench surge --size small --history 200000 --duration 40s --seed 7
  done
done
```

Each commit runs with its own harness. The newest also sends an urgent booking each second, and waits for the camp's first and last results.
The baseline's asks laptops for their status while it measures their cores, which the others don't.

The runs with [real packets](../internal/lab/README.md#real-packets) and 18 replicas had that machine too. They alternated with 4d399b7, which has no pacer and took 20.7 to 21.4 s.
The rows with 600 replicas alternated on VMs, with a link for each camp. [The journal](separate-machines.md#600-replicas-with-the-second-core) has the set-up and every run.

The last six rows are from earlier commits, and are single runs or pairs: see [pacing](pacing.md), [holds](holds.md#measured), [memory](memory-follows-live-bookings.md) and [the second design](second-design.md).
[Closing a season](seasons.md#measured) has its own figures. We have not run the present version with 1,000 replicas, or with 600 on one machine, nor shown what a replica does at twice the load that it can follow.

## Why a return takes longer than it did

Release 0.1.0, which has the rebuilt core and nothing new for crews, settles in 9.9 to 10.1 s. Telling crews more accounts for the rest.
What each crew was shown adds 0.6 bytes to a write going up, or about half a second. The camp also ends about a second behind its link, since applying commits takes it longer.
[The journal](end-of-a-return.md) has where that time goes, what we tried, and what is left to try. [The first version's figures](first-version-figures.md) are kept there too.
