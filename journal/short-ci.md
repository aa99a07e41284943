# Short CI

**Decision.** `.ci/run` runs its stages side by side. Those that only compute run at the lowest priority, and the slowest searches have moved to `.ci/sweep`.
A run costs about 230 processor-minutes, and 16 minutes on 32 quiet cores, where we had reckoned 12 to 14. The race detector's lane and the three stages after it set that time. It had taken 55 minutes.
We would pin the lanes to cores if a test on the wall clock starved on a quiet machine, and move seeds back if sweeps found bugs that their first eighth had let through.

## The problem

All stages ran in turn, and most could not fill the machine. So four changes in a row were submitted without a whole run, and one was refused.

A review of 027dbb4e estimated the split from samples: 17 minutes for the simulation and the other computing packages, 14 for the slow tests, 6 for the race detector, and 18 for all else.
It counted 2,190 runs of the simulation, and found that the 224 mixed seeds with plans cost more than the 1,000 plain ones. It also found checks that could not fail, which are below.

## The measured split

These are processor-minutes, user and system, on a machine of 32 cores with a load of 100 to 300. Its wall times say little.

| stages | processor-minutes |
|-|-|
| `tools`, `build`, `race-build`, `style`, `lint` | 10 |
| `quick` | 13, and 33 before it was cut down |
| `core` | 24 |
| `sim`, `mixed-seeds` | 22, 13 |
| `plain-seeds` | About 50. The dearest seeds take over two minutes each. |
| `e2e`, `browser` | 18, 12 |
| `long` and `torture` | 16 |
| `race`, `racing-servers` | 19, 10 |
| `models` | 13 |
| `release` | 44 for all nine builds with a cold cache, and 4 for three with a warm one |
| `conformance`, `known-bugs`, `install` | 2 |

## Where each earlier check now runs

| before | now in `.ci/run` | now in `.ci/sweep` |
|-|-|-|
| Installing tools | `tools` | |
| gofmt, `.ci/clients`, `.ci/page` | `style` | |
| vet of both modules, staticcheck | `lint` | |
| Six builds of a release, and three of `emberlab` | `release`: the three for this processor | `release`: all nine |
| `.ci/install` | `install` | |
| `model/check.sh` | `models` | |
| `.ci/conformance`, seeded by the commit | `conformance`, with seed 1 | `conformance`, seeded by the commit |
| `go test ./...` | `quick`. What that has lost runs in the stages with the tag. | |
| The race detector on packages with goroutines, and on real servers | `race`, `racing-servers` | |
| The race detector on the seven computing packages | | `race` |
| `-tags long` on the wall clock | `e2e`, `browser`, `torture` and `long`. A package that the tag doesn't change has run in `quick`. | |
| The three tests that run alone | `alone` | |
| `known-bugs/run` | `known-bugs` | |
| `-tags long` on six computing packages | `core` | |
| The simulation's scripted tests | `sim` | `all-seeds` |
| 1,000 plain seeds, and the cases that they must reach | `plain-seeds` | `all-seeds` |
| The seeds with options | `mixed-seeds`: the first eighth of each test's, and the pinned ones | `all-seeds`: all, and the cases that they must reach |
| Nothing | Unlisted skips; the tests of `check/` | New seeds, fuzzing and `check/run --short` |

The seed of the conformance check is fixed in CI, since a run that passed would otherwise say nothing about the same tree under another commit.

## Options

| | |
|-|-|
| Pinning each lane to cores with `taskset`, as the review proposed | Not built. A lane that ends early leaves its cores idle, and the shares would need tuning whenever tests are added. With priorities the computing lanes fill every gap. |
| No limit on the lanes of the wall clock | Not kept. Each has a limit on its packages and tests at a time, so that their bursts stay below the number of cores. Two tests failed at a load of 250 all the same: torture saw a replica stall for 1.5 s, and servers with the race detector fell behind their load. Those two now wait until the other lanes of the wall clock have ended. |
| The simulation in one process | It reached its limit of 16 GiB, and had not ended after 54 processor-minutes. It now runs in three. The plain seeds alone also reached that limit, since one with a bulk of writes keeps up to 2 GiB, so their limit now grows with the machine's memory. |
| Compiling for the race detector within its lane | The lane's limit on packages also limits the compiler, so its tests had hardly begun after ten minutes. `race-build` now compiles first. |
| Running no test three times | Missed for the quick tests of the ten or so packages that have both goroutines and slow tests, such as `api` and `node`. They run in `quick`, `long` and `race`, at about two processor-minutes for the extra run. Leaving them out would take a list of tests that somebody must keep. |

## A plain `go test`

It took 12 minutes on two cores. We timed each test of the slow packages in a process of its own, and put those of over four seconds behind the tag. Three tests of the simulation had half of its time.
The end-to-end tests are quick singly and slow together, so fifteen are named, and the rest take the tag or `-run`.
It now takes 4 min 6 s with `GOMAXPROCS=2`, and 6 processor-minutes, after the libraries have been compiled.

## Checks that could not fail

- **Imports.** The bans matched whole names, so `net` in `commit/quorum` passed, as did `time.Now` anywhere. The test now reads every file, and is itself tried on thirteen planted faults. It sees names, and not what a library does with them.
- **Skips.** Without strace or namespaces, CI passed in silence. Now only two tools may skip, and the tests that build old releases if the clone is shallow.
- **Pinned seeds.** Nobody had recorded what two of the three were for, so we ran them on the commit before their fix. Both had a covered write that lost its id to a squatter.
  **We expected the search to find that case again. It can't:** such an id has since stopped getting a cover. So the simulation's excuse for it was dead code, and is gone. Those seeds must now have a write that loses its id, and the third an owner who is answered `pending`.
  If a change takes a seed's case away, the seeds after it run until one has it. A bare assertion would fail at most changes to the product.

## A generator for faults

One generator fed faults, clients and links. In the review, one more byte in every message changed the faults of 7 seeds in 12, and with a second generator for faults still of 4.
A fault draws more or fewer numbers as the cluster stands, which moves all later ones. So each step of a fault now has a generator of its own, and the next fault is scheduled before this one strikes.
The times and kinds of the random faults then depend on the seed alone. Whom they strike can still differ, as can the clients' writes, so a change still makes another run of each seed.

The first 28 mixed seeds after that reshuffle found a bug. Seed 7 at 98ef9884 had a release rejected as `superseded`, because the search for a later amend took the booking's own book for one.

Another reshuffle showed that a seed with a thief did not always repeat its run: 4 runs of 16 in one process differed, and none of 4 in processes of their own.
**We suspected map order, and then the shared zstd coder.** The first frame that differed was a block of commits whose text was zeros and scraps of other blocks.
The thief kept blocks to send again, in memory that the decoder had only lent, and that another run then used. So he had been replaying rubbish. He now keeps a copy.

## Three tests of receipts run alone

At a load of 350 they failed. Two waited a minute for a log of several megabytes, and the third outlasted its event stream. Recent changes to receipts were the suspect, and were not the cause:

| Condition | Before those changes | After them |
|-|-|-|
| One test, on one core | passes in 13 s | passes in 13 s |
| The same, beside 40 busy loops | passes in 64 s | passes in 83 s |
| Two tests, with the test's process stopped for up to 0.3 or 0.8 s between runs of 20 ms | both fail as in CI | both fail as in CI |

Each is one run. The emulated links run in the test's process, so a starved test has a far slower link than it names. The three now run in `alone`, with the same limits and workload, which adds about 50 s.
