# What a laptop costs

**Decision.** Every laptop applies and stores the whole log, and we accept that it misses its target of 0.02 cores.
It saves what it can by waking seldom, and by running on one processor while it only keeps up.

**Figure.** On the first core, with 2 million reservations and 3,000 commits a second, a laptop took 0.052 cores, 135 MB of memory and 86 MB of disk.
Even with no commit applied, seven tenths of the CPU remained.

**We would undo** it if laptops in the field had to meet that target. They would probably have to be sent less than the whole log.

**What is gone.** Ranges, the layer, fingerprints (*prints*) and the bulk loader went with the first core. Commit 3a356a2 is the last that has them.
[The second design](second-design.md#what-it-cost) says what a laptop costs since.

## The targets

The targets, with 2 million reservations and 3,000 commits a second: 0.02 cores, 150 MB of memory and
100 MB of disk; and with 200,000 tentative writes, a restart that takes writes in 1 s and serves reads
in 3 s. Two rounds met the disk's target and both of a restart, and [a third](#the-third-round) that of memory.
**CPU is still missed, by a factor of two or more.**

Up to the third round, this page is as we wrote it after the second. The third took up some designs that the second had dropped.

| | before | first round | second round | target |
|-|-|-|-|-|
| cores | 0.055 to 0.074 | 0.042 to 0.055 | 0.041 to 0.051 | 0.02 |
| resident MB at 2.1 million writes | 149 to 152 | 147 to 154 | 155 to 160, at 2.2 | |
| resident MB at 2.4 million | not measured | 156 to 159 | 167 | 150 |
| disk MB at 2.4 million | not measured | 83 to 88 | 89 | 100 |
| takes writes, s | 1.5 to 1.6 | 0.7 to 1.0 | 0.4 to 0.5 | 1 |
| serves reads, s | 5.9 to 7.2 | 3.3 to 4.5 | 2.4 to 2.7 | 3 |

The second round changed only how history is restored. Its other rows are fresh measurements: writes are
taken sooner because the machine was quieter, and we have not found out why memory has grown.

All figures come from a busy 32-core virtual machine, with a load between 20 and 90 in the first round and
mostly under 40 in the second. So old and new builds ran side by side, as five laptops of one camp that each
took 5 writes and 1 read a second. Restarts were alone, with the folder in the file cache, and were timed from
the process's log. `emberlab bench restart` times them through the API.

## Keeping up

`perf` gave 27% to applying results, 15% to the Go runtime's monitor thread, 14% to the scheduler and
7% to compressing ranges. Steps, in one run:

| step | cores | context switches a second |
|-|-|-|
| before | 0.0545 | 880 |
| quiet sockets and prefetching | 0.0509 | 660 |
| two processors, not four; calendars with room at both ends | 0.0469 | 629 |
| one processor | 0.0423 | 414 |

- **Quiet sockets.** Every ordinary system call wakes the monitor thread, which then polls each 20 µs.
  Peers' sockets never block, so on Linux they use raw calls. Its share fell to 8%.
- **Prefetching.** A result that applies in 1 µs in a loop took 5 µs here, as a laptop wakes to cold
  caches. Following the same pointer for all writes of a block took that from 15 to 10 ms a second. On
  whole ranges it gained nothing in a benchmark and slowed a restart, so large blocks went without, [until later](applying-a-flood.md).
- **Gears.** One processor would be too few for catching up, so a laptop drops to it, and to `GOGC=15`,
  only while it allocates little. What that does to `settle` has not been measured.

What gained too little to keep then:

- zstd's fastest level: up to 5% more disk, and a gain that did not stand out from the noise. (The third round kept it.)
- Fewer compactions (threshold 12, not 4): 0.0439 cores against 0.0428, and up to 6 MB more disk.
- Collecting more often. `GOGC` of 15, 10, 7 and 5 gave 155, 152, 151 and 149 MB, for 0.043, 0.045, 0.046
  and 0.050 cores. Only 83 MB are live; 33 MB are the program's file, which replicas on a machine share.
- Lazy initialisation of libraries: none takes as much as 1 ms.

The profile is now flat: applying 18 to 24%, compressing ranges 11%, compactions up to 10%, waking 14 to
17%, decoding 5 to 7%. With 10 blocks a second and 100 ms between offers a laptop took 0.042 to 0.045 cores,
and 0.049 to 0.051 in the next run without.

### Other designs

Each was a rough prototype, run beside an unchanged laptop for 45 to 140 s. Identical laptops differed by
1 to 2%, but only single runs or pairs lie behind these figures. **None was kept** in that round; the third kept a form of the second and of the third row.

| design | cores, against unchanged | why not |
|-|-|-|
| the hub sends everything once in 250 ms | 0.0361, 0.0408 | see below |
| offers ride along with blocks | 0.0393, 0.0408 | 4%, and a camp agrees up to 80 ms later |
| 2 ticks a second, not 10 | 0.0390, 0.0408; 0.0447, 0.0463 | 4%, and a dead hub is replaced later |
| Pebble keeps large values in files of their own | 0.0480, 0.0507; 0.0433, 0.0463 | 6%, for 6 MB of the 11 that the disk has left |
| tables cut between ranges, deletions and new blocks | 0.0388, 0.0408; 0.0450, 0.0463 | 3 to 5%, and 6 MB again |
| ranges compressed with S2, not zstd | 0.0488, 0.0495; 0.0425 and 0.0469, 0.0453 | little or nothing, and 2 MB more for 200,000 commits |
| a laptop compresses nothing | 0.0647, 0.0507 | worse, and 8 MB more disk within a minute |
| 250 ms, large values apart and 2 ticks together | 0.0372, 0.0463 | still nearly twice the target |

The 12% of spacing is an upper bound, since the prototype delayed waiting clients too. A real one must
stop for them, and by the benchmark's mix a laptop has one about two fifths of the time. A client that
moves to the next laptop would also be answered "pending" more often.

We did not build a hub that hands out finished ranges. Making its own is 13% of a laptop's profile, and a laptop would still
have to unpack and check the bytes. Even if it were free, all of the above would leave about 0.03. Checking
and applying the commits alone is a third of the profile, or 0.013 cores. To reach 0.02, a laptop would
probably have to stop applying every commit as it comes.

## Memory

At 2.2 million writes, 82 MB are live: about 29 in the ledger, 26 in calendars and 10 in ids that have no
counter. Room for the collector, spans that are partly empty and the runtime's own tables make that 125.

| design | resident MB, against unchanged | why not |
|-|-|-|
| less room in calendars, and smaller windows and caches in the store | 156, 158 | 7 to 10% more CPU |
| `GOMEMLIMIT=110MiB` | 144, 158 | 15% more CPU, and a fixed limit thrashes once the history outgrows it |
| no prints in the ledger | 147, 158 | a different write under a known id could pass for a retry |

Dropping the prints is the most promising. They are also in the ranges, where `Submit` could look them up.
But a tentative execution can't wait for the disk, and would call a conflict a duplicate until it commits.
(We later [built that, and took it out](packed-tables.md#built-and-taken-out-no-old-prints).)

One wrong guess: without zstd, laptops showed 143 to 147 MB. The one that we then looked into had been
shifting gears, and each shift hands memory back for a moment. Its twin had shifted less, and showed 160.

## Starting

Applying took 41% of a start, half of it in searching and shifting calendars. Collecting took 18%, since
each of some hundred collections marked the whole tail.

- The collector runs at Go's default pace until reads are served. That costs a peak: about 185 MB with no
  tail, and 340 MB instead of 285 with 200,000 writes.
- Ranges are applied **in bulk**: changes wait until one calendar has 64, and are then made in their order.
  Every clash is still found, only late; the history is then applied again the plain way.
- The chain is hashed on the goroutines that decode.

The first bulk load ran on the replica's own log. Five of 300 simulation seeds caught it reporting a commit
with a digest that wasn't that commit's. It now runs on a log that nobody sees.

In the second round, applying 2 million results took 1.6 s of a start and replaying the tail 1.2 s.

- **Sharding the calendars** over four workers gained nothing: 3.2 to 3.8 s against 3.4 to 3.7. They were
  only a fifth of the work. Finding the keys of ids took 0.6 s, and decoding and finding resources 0.4.
- **A pipeline** took the 1.6 s to about 1. The fleet, the id table, the ledger and the calendars each belong
  to one stage, and batches of 8,192 writes pass through them in order. It is the same on every run, so the
  simulation uses it too. Eight processors were no better than four. The peak of a start rose by about 35 MB.

`emberlab bench restart --size small`, with both builds running at once:

| | before | pipeline |
|-|-|-|
| serves reads in its camp, s | 3.58 | 2.40 |
| serves reads alone, s | 3.24 | 2.41 |
| CPU, s | 4.8 | 4.8 |

An earlier run of the old build gave 2.73 and 2.96, so the machine matters nearly as much. Alone, a laptop now
spends part of its start on the 2 s for which it looks for peers. The pipeline needs idle cores: on a machine
that has none, as in [the long fault runs](fault-runs.md), we expect no gain from it. Replaying the tail is
still serial, since each write depends on the whole history and on those before it.

## The third round

This round had a camp of 16 laptops, which each took 5 writes and 1 read a second while 2,400 clients made
3,000 in all. Builds were dealt round the laptops, two to eight of each, for 20 to 40 s. The machine's load was
between 20 and 170, which slows everything through the caches: the old build took 0.050 to 0.061 cores. Only
figures from one run compare. Signatures and owners arrived during the round, so the table has two pairs: compare the first
row with the second, and the third with the fourth. In the later pair the hub already did steps 2 and 6 below.

| | cores | resident MB | disk MB |
|-|-|-|-|
| before the round, at 2.3 million writes | 0.056 | 161 | 82 |
| beside it, packed and with the first four steps below | 0.049 | 148 | 82 |
| packed, with signatures and owners, at 2.35 million | 0.063 | 151, at most 159 | 85 |
| beside it, with everything | 0.052 | 135, at most 143 | 86 |

So memory has room, and CPU is about where it was: the steps below paid for [packing](packed-tables.md) and for
the signatures, which are 6% of the profile, and for little more. `surge --size small --duration 60s` ended with
134 MB at the median laptop and 139 at the worst, 80 MB of disk, and final results at a camp within 820 ms (p99).
`restart` took writes after 0.56 s and served reads after 2.6. With its 200,000 tentative writes that laptop
had 101 MB on disk, and about 400 MB resident just after the start.

What was kept:

1. **A layer is told what a commit changed** (f045d8f). It used to look a booking's slots up before and after each
   commit. Now the state says, and a bit for each resource tells whether any tentative write has checked it.
   The layer's own share of the profile went from 10% to 3%.
2. **A camp's writes ride with its blocks** (ba8cd96). While blocks flow, a hub offers writes only after one, or after
   150 ms. Neighbours see a write up to 60 ms later; the way to the primary is as fast as before. 0.064 to 0.060.
3. **Four ticks a second while blocks flow** (c10a392), on one timer, and ten as soon as they stop. 0.060 to 0.053, in a
   noisy run of two laptops each. With the last step, 500 context switches a second became 350.
4. **zstd's fastest level** (b7dfc9b), which the first round could not tell from noise: 0.055 to 0.049, and 1 MB more disk.
5. A flush sizes its batch beforehand, and the ledger is read ahead in two steps (2b051d7): 0.050 to 0.046.
6. Fewer than 4 KB of writes are not compressed (9a6a6ef). A camp server spent 7% on encoding them for each of its links.

What was built, and not kept:

| design | cores, against unchanged | why not |
|-|-|-|
| no other site's commit is applied at all | 0.034, 0.048 | wrong answers; it only bounds what applying lazily could gain |
| no bodies are kept, so most blocks never reach the disk | 0.048, 0.049 | 2%; it saves 11 MB of disk, but a laptop has no log to audit |
| 10 blocks a second to a camp, not 16 | 0.0471, 0.0489; its server 0.127, 0.140 | final results come 40 ms later |
| the hub sends blocks once in 110 ms | 0.0461, 0.0479 | the same, or more |
| reading ahead 16, 48 or 128 writes at a time | 0.0394, 0.0388, 0.0397 and 0.0399 | 3% at best |
| quiet sockets for clients too | 0.0477, 0.0479 | a write's sync wakes the monitor thread anyway |
| history is synced every 5 s, not 2 | 0.056, 0.050 | worse; we have not found out why |
| memtables of 4 MB, not 1 | 0.0475, 0.0498 | 5 MB more memory and 6 more disk |
| huge pages for the heap | 0.0474, 0.0503 | 235 MB resident |
| `GOGC=25`, not 15 | 0.0459, 0.0485 | 3 to 7 MB of the room that memory has |
| a timer slack of 2 ms | 0.0471, 0.0498 | it must be set before the process starts, as systemd's `TimerSlackNSec` does |

Ranges from the hub were again only weighed. Making them is now 6% of the profile, and a laptop would have to
unpack and compare what it was sent, since its hub may be another laptop.

The second round guessed that 0.02 cores would need a laptop to stop applying every commit as it comes. That
would not be enough. With no applying at all, seven tenths of the cost remain: waking, syncing and answering for
its own clients, unpacking, hashing and storing everybody's commits, and collecting. So we did not build the lazy
state, which would still have to do the work in the end. A laptop that is to take 0.02 cores on this machine must
probably be sent less than the whole log.
