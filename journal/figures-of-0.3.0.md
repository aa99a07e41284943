# The figures of 0.3.0 and 0.3.1

These stood in the manual until it came to show one release. [figures-of-0.4.0](figures-of-0.4.0.md) has the later ones.

Each command is `emberlab bench … --history 200000 --seed 7`, on a quiet virtual machine with 32 threads of an AMD EPYC, and every answer was checked. Misses are in bold. A † marks a busy machine.
[figures-on-the-way-to-0.3.0](figures-on-the-way-to-0.3.0.md) has the commit of each run.

## One camp

In `settle --size small`, a camp returns with 200,000 blind writes, a million commits behind, on a `geo` link: 600 ms, with 10 Mbit/s down and 2 up. The other sites go on making 3,000 writes a second. The floor is the time that the bytes take.

| seconds | now | target | floor | 0.2.0 | first version |
|-|-|-|-|-|-|
| `--packets` | **9.75, 9.75, 10.31** | 9 | 8.3 | 15.8 | |
| `--packets --loss 1 --camp-congestion cubic` | **10.92, 10.96, 10.98** | 10.5 | 8.4 | 19.0 | |
| `--returning-link thin --stop-writes` | **186, 193, 193** | 150 | 183 to 191 | 225 | |
| The camp's own results there | **44.3, 44.7, 45.0** | 42 | | 52 | |
| `--notes` | 14.5, 14.5, 14.8 | | 13.0 | 16.5 to 16.6 | |
| `--uuids` | 24.9, 25.0, 25.0 | | 23.4 | 30.3 to 30.6 | |
| `--drops 2` | 30.9, 31.1, 31.2 | | 11.3 | 34.1 | |
| `--link leo` | 5.6, 6.0, 6.2 | | 1.7 | 9.1 to 9.9 | |

The last four rows have seed 23, and ran in turns with 0.2.0. The runs on `thin` had a coder that sent about 2% less.

## Many camps

In the next runs all replicas share one machine, and fill its processors.
In `settle --returning 20 --backlog 20000 --once --quick --stop-writes`, twenty camps return as all writes stop. That must settle within 60 s, which takes about a core for two replicas.

| seconds to settle | replicas | `--kill-primary` | `--offices 2 --lose-office` | the replicas' processor time, over 32 threads |
|-|-|-|-|-|
| `--size small --camps 22` | 113 | 44.0, 43.7 | 43.6, 47.1 | |
| `--size full --laptops 8` | 320 | **102** | **90** | 93; 80 |
| `--size full` | 600 | **225** | | 203 |

Among 600, the median returning laptop took 15 s of processor time, against 10 among 113. The first and last rows are of fc4dc6fd. The last needs 120 GB of memory and 75 GB of disk.

In the next runs the writes go on.

| | now | target | floor | 0.2.0 |
|-|-|-|-|-|
| `settle --size small --camps 22 --returning 20 --backlog 20000 --kill-primary --once --quick`, which is 113 replicas | **55 s** | 20 | 12.4 | 111, 176 |
| p99 to a final result meanwhile, at offices | **9.6 s** | 0.5 | | 33 to 92 |
| The same at other camps | **5.9 s** | 3 | 0.6 | |
| `surge --size full --duration 30s`, which is 600 replicas, at fc4dc6fd: commits a second | **1,799** | 3,000 | | 906 to 1,262 |
| p99 of acknowledgements there | **5.4 s** | 0.1 | | 4.9 to 7.9 |

The next runs had real packets, and a virtual machine of 4 cores for each camp of 17. Those processors were full. The machines' speeds varied over twofold, and the slowest decides the figure. [The journal](a-machine-for-each-camp.md) has the method and every run.

| | now | median camp | target | floor | 0.2.0 |
|-|-|-|-|-|-|
| `settle --size full --returning 20 --backlog 20000 --kill-primary`, which is 600 replicas | **70, 85 s; three runs did not settle** | 37 to 40 | 20 | 12 | 191 |

## What a replica costs

| | now | target | 0.2.0 |
|-|-|-|-|
| `ceiling`: commits a second within 250 ms | **48,000** | 100,000 | 18,000 |
| `surge --size small --camps 1 --rate 300 --duration 40s --phones 2000`, with 2 million bookings: open pages with acknowledgements within 50 ms | 2,000, at 18 ms | 2,000 | about 50 |
| `memory --backlog 200000`: a laptop's memory | **165 MB** | 120 | 235 |
| The same with 2 million waiting writes † | 700 to 800 MB | 1,000 | 1,880 |
| Its restart with those, until it serves reads † | 11.6, 12.1, 14.0 s | 15 | |
