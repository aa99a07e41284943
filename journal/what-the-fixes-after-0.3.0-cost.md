# What the fixes after 0.3.0 cost

**One camp's return settles 12% later than at 0.3.0, and its laptops take about 40% more processor time. Twenty camps among 320 replicas settle 15 to 19% later.** Among 600 they [now settle at all](overload.md).

[The fixes](bugs/README.md#since-28fc2a94) were timed together. The two commits ran in turns, on the same new seeds, on a virtual machine of 32 threads that ran nothing else. Every run is here, and every answer was right.

## One camp

`emberlab bench settle --size small --history 200000`, with the seeds 6101 to 6103:

| | before, 28fc2a94 | after, fa506a69 |
|-|-|-|
| Time to settle | 9.60, 9.84, 9.58 s | 10.74, 10.86, 10.80 |
| The link's floor | 8.19, 8.21, 8.14 s | 8.41, 8.38, 8.38 |
| Bytes a write, up | 10.19, 10.22, 10.13 | 10.45, 10.42, 10.42 |
| Bytes a write, down | 9.04, 9.07, 8.99 | 9.31, 9.26, 9.24 |
| The slowest urgent booking that did not queue | 1.43, 1.51, 1.48 s | 2.81, 2.12, 2.19 |
| The slowest that did | 8.6, 8.8, 3.6 s | 9.8, 9.9, 4.8 |
| p99 of acknowledgements in that camp | 20, 20, 41 ms | 27, 35, 35 |
| p99 of reads there | 24, 55, 28 ms | 80, 89, 110 |
| p99 to a final result at other camps | 953, 964, 959 ms | 982, 1,013, 1,026 |
| A returning laptop's processor time for a million commits | 5.05, 4.54, 5.07 s | 7.06, 6.93, 7.13 |
| Its peak memory | 334, 318, 321 MB | 348, 343, 347 |

The same at the end of the fixes, with the seeds 6301 to 6303. The host was busy during the first pair.

| | before, 28fc2a94 | after, d755d502 |
|-|-|-|
| Time to settle | 10.17, 9.74, 9.65 s | 10.93, 11.10, 10.93 |
| Bytes a write, up | 10.17, 10.21, 10.08 | 10.35, 10.57, 10.41 |
| Bytes a write, down | 8.92, 9.02, 9.04 | 9.20, 9.37, 9.33 |
| Urgent bookings that were declined | 3 of 10, 1 of 8, 1 of 8 | 5 of 11, 2 of 8, 6 of 10 |
| The slowest that did not queue | 1.37, 1.56, 1.47 s | 1.15, 2.24, 2.08 |
| The slowest that did | 10.1, 8.7, 4.6 s | 10.9, 10.1, 6.0 |
| A returning laptop's processor time for a million commits | 6.34, 5.17, 4.81 s | 7.63, 7.49, 7.53 |

So urgent bookings wait for their backlog more often, 13 of 29 against 5 of 26. We have not traced that to a rule.

## Twenty camps among 320 replicas

`emberlab bench settle --size full --laptops 8 --returning 20 --backlog 20000 --history 200000 --once --quick --stop-writes`. The first figure is with `--kill-primary --seed 6201`, and the second with `--offices 2 --lose-office --seed 6202`.

| | before, 28fc2a94 | after, fa506a69 | between, 900deb88, on another machine and other seeds |
|-|-|-|-|
| Time to settle | 85.5; 78.2 s | 101.8; 90.2 | 75.7; 72.8 |
| The camps' own results | 74.5; 46.9 s | 101.1; 90.3 | 76.4; 72.6 |
| All replicas' processor time, over 32 threads | 76; 67 s | 93; 80 | 65; 62 |
| The median returning laptop's | 9.4; 8.2 s | 11.8; 10.2 | 7.5; 7.4 |
| Its peak memory | 269; 261 MB | 326; 339 | 238; 267 |
| Changes of primary | 2; 1 | 1; 1 | 1; 1 |

0.3.0 misses the 60 s on this machine too, though it took 55 and 68 s on another. The processors are the limit in every run.

900deb88 has all the rules for overload, and its laptops took no more memory or processor time than those of 0.3.0. So we suspect the changes between it and fa506a69, though the machines differ. The camps' own results come last because [the lower priority is gone](overload.md#the-lower-priority).

## At fc4dc6fd

Twenty camps among 113 replicas took 44 to 47 s, against 29 to 31 at 900deb88 on another machine of the same size. The median returning laptop took 9 to 10 s of processor time and 300 MB, against 5.6 s and 230 MB. Among 600 they took 225 s, against 207.

## Where the laptops' time goes

A profile of one returning laptop, in one run each of `bench settle --size small --camps 2 --laptops 2 --history 100000 --missed 300000 --backlog 60000 --once --quick --stop-writes --seed 77` on a busy machine:

| seconds in | 28fc2a94 | e9a4f496 |
|-|-|-|
| everything | 1.84 | 2.39 |
| applying commits | 0.49 | 1.08 |
| of that, in `applyAny` | under 0.10 | 0.49 |

So nearly all of the cost is commits that leave the short cut in `state/follow.go`, and are spelled out. By reading, those are the ones that touch a stored request, which the short cut doesn't know. To teach it would be a second copy of that logic, and is left to work on speed.
