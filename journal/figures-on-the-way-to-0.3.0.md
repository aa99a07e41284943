# Figures on the way to 0.3.0

**Decision.** We judge the mass return on a quiet machine whose processors it fills, and not by the gains of its parts.

**Figure.** Twenty camps among 113 replicas took 84 s at 9a210024, and 48 to 55 s at 2932b938. The target is 20.

**We would undo** it once a run with a machine for each camp shows another limit.

All runs have `--history 200000 --seed 7`, on 32 threads of a Zen 3 processor. [docs/performance.md](../docs/performance.md) has the commands. Its figure for open pages is of 9a210024.

## Twenty camps

Each line is one run with `--quick`. Processor seconds are of the median replica.

| commit | | `settle_s` | p99 at offices; camps | returning laptop; server | staying laptop; server |
|-|-|-|-|-|-|
| 9a210024 | | 84 | 20; 37 | 13; 23 | 46 |
| 39de99b7 | primary killed | 62.5 | 8.1; 6.9 | 10.2; 18.5 | 29; 36 |
| 1be54f11 | with profiles | 68.8 | 7.5; 6.0 | 10.8; 21.4 | |
| 4cb3a5d7 | | 64.1 | 4.3; 6.4 | 10.6; 20.5 | 30; 37 |
| 4cb3a5d7 | huge pages | 65.5 | 3.4; 9.9 | 11.1; 20.7 | 31; 37 |
| 4cb3a5d7 | huge pages, `GOGC=200` | 47.5 | 2.1; 3.5 | 8.3; 15.0 | 19; 25 |
| 2932b938 | 48 MB of room in a flood | 55.2 | 3.3; 5.2 | 9.3; 16.9 | 26; 32 |
| 2932b938 | the same again | 48.4 | 2.9; 5.6 | 8.0; 15.6 | 20; 27 |
| 2932b938 | `GOGC=200` | 47.0 | 2.1; 3.4 | 8.4; 15.1 | 18; 23 |
| c467c019 | primary killed | 55.4 | 9.6; 5.9 | | |

**The collector cost more than its share of a profile.** It had 9% of a laptop's samples and 13% of a server's, but more room took 15 to 25% off the return. We guess that marking also empties the caches that the other replicas use.
`GOGC=200` takes a returning laptop's peak from 229 MB to 359, and gains no more than two runs of one commit differ by, so we kept the 48 MB.

**The return feeds itself.** The sites that stayed, the voters and the generator take about 10 of the 28 busy threads for as long as it lasts, and each second adds 3,000 commits for everybody. The returning replicas take about 1,000 processor seconds on the rest.
To settle in 20 s they would have to take 350. [Tuning what they do](doing-less-in-a-flood.md) can't give that. Laptops would have to take their hub's tables in place of applying the log.

**We were slow to profile on this machine.** Applying a commit took 3.1 µs in its crowd, well above the microbenchmark on a newer processor by which the numeric log had been tuned.

## The rest

| commit | | |
|-|-|-|
| 9a210024 | `settle --size small` | 11.05, 11.16, 11.29 s |
| 39de99b7 | the same | 10.02 s |
| cd3665fb, 635c2dc4 | the same, in turns | 11.28, 11.10, 11.22 s; 11.75, 12.41, 9.84 s |
| c467c019 | the same | 9.94, 9.98, 9.72 s |
| 9a210024 | `--packets`; with 1% loss | 11.2; 14.2 s |
| f68d0305 | the same | 9.75, 9.75, 10.31; 10.98, 10.96, 10.92 s |
| 9a210024, 39de99b7, f68d0305 | `ceiling` | 18,000; 42,000; 48,000 |
| 39de99b7, f68d0305 | `surge --size full`: commits a second, and p99 of acknowledgements | 2,198 and 6.4 s; 2,764 and 3.5 s |
| f68d0305 | `memory --backlog 200000` | 165 MB, and 185 at its peak |

**A single run had hidden a regression.** In turns with cd3665fb, two of three runs at 635c2dc4 were slower than it, and the camps that stayed waited 1.8 to 2.0 s for a final result in place of 1.0. Emulated links had begun to carry QUIC, and the set-up lengthens their round trip from 1 ms to 600.
A trace showed that QUIC then gives up packets for 1.5 s which are only late. The controller took that for loss, and fell to 34 KB a second. It now keeps a light sender's rate for four round trips of a new path (c467c019), and that wait is 0.9 to 1.0 s again. Our first guess, that the round trip grows in two steps, hardly ever did it in the controller's test.

## Other traffic, in turns with 172bb3d7

These are `settle --size small --history 200000 --seed 23`, three runs each, in seconds. Each cell has 172bb3d7 and then 2e3cc854.

| | to settle | own results | slowest urgent booking |
|-|-|-|-|
| `--notes` | 16.58, 16.53, 16.53; 14.48, 14.47, 14.81 | 16.5; 14.4 to 14.8 | 2.1 to 2.4; **11.4 to 11.8** |
| `--uuids` | 30.64, 30.34, 30.50; 24.94, 24.98, 25.02 | 25.9; 25.0 | 24.5; 24.0 |
| `--drops 2` | 34.13, 34.06, 34.11; 31.15, 31.18, 30.92 | 34.1; 31.1 | 31.8; 29.1 |
| `--link leo` | 9.51, 9.86, 9.08; 6.20, 6.05, 5.64 | 5.7 to 9.5; 5.6 to 6.2 | 3.1 to 4.3; 3.6 to 4.2 |

The urgent booking with `--notes` was slower than in 172bb3d7 in every run. We take it for a declined express copy, and have not traced it.

With seed 31 and the usual traffic, 389a546f took 9.69, 9.53 and 9.61 s, in turns with 10.07, 9.75 and 9.69 s of 2e3cc854. Its coder sends 2% less. One urgent booking took 8.5 to 9.0 s in all six.
On `thin`, b77a342f took 193.1, 185.5 and 193.1 s with seed 7, and its own results 44.3, 44.7 and 45.0 s. The quickest run had a crowded host, and 4% fewer bytes.

## The closer predictions were taken back

The coder of 0afb2d2e and 3ceb474b is not in the release. It saved 2% of the bytes and cost 5% more decoding, and decoding bounds a mass return. Its other message sizes also took an urgent write in `TestAnUrgentWriteIsQuickAfterTheHubHasChangedVoters` from 3.76 s to 4.33, where 4 are allowed. Five shorter aims for the pacer's queue changed nothing there.
That time turns on when the write is sent: at six moments it is 3.2 to 5.0 s with the present coder too. The write waits 3 s on the way up, and that should be mended before the predictions come back. Until then a bad day takes up to 6% more bytes than before results named their wants.

## What only more machines can answer

With 4 cores for a camp of 17, these costs come to about 145 processor seconds a camp, or 36 s. We don't know how much less a commit costs where 17 processes share the caches in place of 113.

One machine can't hold these runs, so we ask of separate ones:

1. How long do twenty camps among 600 replicas take with 4 cores a camp and real packets, and what bounds that? It takes 41 machines: one for each camp, each voter and the generator. 172bb3d7 runs on the same ones.
2. Does a real loss of power on all of those at once, under load, lose an acknowledged write?
3. Do all 58 camps of 991 replicas settle when the primary's office is lost meanwhile, and how soon? It takes 64 machines.

[The answers](a-machine-for-each-camp.md) have an entry of their own.
