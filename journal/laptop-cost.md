# What a laptop costs

The targets, with 2 million reservations and 3,000 commits a second: 0.02 cores, 150 MB of memory and
100 MB of disk; and with 200,000 tentative writes, a restart that takes writes in 1 s and serves reads
in 3 s. We met the disk's target and, narrowly, that for writes. **CPU, memory and reads are missed.**

| | before | after | target |
|-|-|-|-|
| cores | 0.055 to 0.074 | 0.042 to 0.055 | 0.02 |
| resident MB at 2.1 million writes | 149 to 152 | 147 to 154 | |
| resident MB at 2.4 million | not measured | 156 to 159 | 150 |
| disk MB at 2.4 million | not measured | 83 to 88 | 100 |
| takes writes, s | 1.5 to 1.6 | 0.7 to 1.0 | 1 |
| serves reads, s | 5.9 to 7.2 | 3.3 to 4.5 | 3 |

All figures come from a busy 32-core virtual machine, with a load between 20 and 90. So old and new
builds ran side by side, as five laptops of one camp that each took 5 writes and 1 read a second.
Restarts were alone, with the folder in the file cache and each tentative write saved by itself. They
were timed from the process's log. `emberlab bench restart` now times them through the API, but has
been run only at size `smoke`.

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
  whole ranges it gained nothing in a benchmark and slowed a restart, so large blocks go without.
- **Gears.** One processor would be too few for catching up, so a laptop drops to it, and to `GOGC=15`,
  only while it allocates little. What that does to `settle` has not been measured.

What gained too little to keep:

- zstd's fastest level: up to 5% more disk, and a gain that did not stand out from the noise.
- Fewer compactions (threshold 12, not 4): 0.0439 cores against 0.0428, and up to 6 MB more disk.
- Collecting more often. `GOGC` of 15, 10, 7 and 5 gave 155, 152, 151 and 149 MB, for 0.043, 0.045, 0.046
  and 0.050 cores. Only 83 MB are live; 33 MB are the program's file, which replicas on a machine share.
- Lazy initialisation of libraries: none takes as much as 1 ms.

The profile is now flat: applying 18 to 24%, compressing ranges 11%, compactions up to 10%, waking 14 to
17%, decoding 5 to 7%. With 10 blocks a second and 100 ms between offers a laptop took 0.042 to 0.045 cores,
and 0.049 to 0.051 in the next run without. Not tried: having the camp server hand out sealed ranges, and
keeping recent blocks where compactions don't rewrite them.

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

Applying is now about 1 s of a start, and replaying the tail as much again.
