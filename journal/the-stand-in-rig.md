# A mass return on one machine, with stand-in camps

**Decision.** `emberlab bench voters` brings 58 backlogs to real voters from stand-ins, which sign and upload real writes and read the log without decoding it (`internal/lab/standin`).

**The problem.** Real camps take about 18 µs for each commit, so 58 of them need ten times the processor of the voters that we want to measure. On one machine a mass return therefore timed the camps. A borrowed cluster answers in ten minutes, and its machines differ threefold.

**What we chose, and why**

- A stand-in answers its backlog by the real rules on an overlay, so its writes carry what was shown, their places and their lines. The model judges the whole log.
- It codes its upload as it sends, and resumes from what the voter says it holds. A prototype coded its frames beforehand, and so could not lose an office.
- The stages are packages, read from the voters' profiles. The prototype matched twenty function names, which a rebuild would have broken at once.
- The offices make 3,000 requests a second, as in the real run. The prototype made 200, and so concluded that clients hardly hold the lock. With 3,000, df787f13's offices waited 2.6 to 9.5 s at p99.

**What it can't show.** It says nothing about camps. Its links are TCP, without loss, and until [it ran the real router](sharing-the-sites.md) it turned to another voter only after 5 s of silence. Its cores are twice as fast as [the virtual machines'](where-the-time-goes.md), and none of its voters is slow unless `--cores` makes one so.

## Figures

These are runs in turns on a quiet machine, with three voters of 8 cores each, and `--history 20000 --missed 20000 --backlog 10000 --no-model`.

| | commits a second | offices' p99, s | primary's µs; under the lock | follower's µs |
|-|-|-|-|-|
| df787f13 | 50,900, 50,200, 33,200 | 2.6, 2.7, 9.5 | 102 to 145; 18 to 22 | 72 to 104 |
| 2cdd7f97 | 80,700, 80,200, 80,000 | 0.44, 0.48, 0.47 | 73 to 75; 9.1 to 9.5 | 35 to 36 |

The host withheld much of the machine's time in df787f13's worst run. These pairs were made later, on another machine, each with a new seed:

| 027dbb4e, and e1034b86 | commits a second | offices' p99, s | primary's µs | follower's µs |
|-|-|-|-|-|
| Usual mix, with a noisy host for the old code | 48,900, and 80,700 | 3.6, and 0.47 | 106, and 67 | 79, and 36 |
| Usual mix | 62,000, and 95,800 | 1.1, and 0.42 | 86, and 54 | 60, and 28 |
| `--mix bad-day` | 54,700, and 68,800 | 2.0, and 0.63 | 116, and 89 | 81, and 50 |

**That is 1.55 to 1.65 times on the usual mix, and 1.26 on a bad day, where the aim is 2.** [The draft](deciding-on-several-cores.md) is the limit.
