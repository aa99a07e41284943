# A mass return on one machine, with stand-in camps

**Decision.** `emberlab bench voters` brings 58 backlogs to real voters from stand-ins, which sign and upload real writes and read the log without decoding it (`internal/lab/standin`).

**The problem.** Real camps take about 18 µs for each commit, so 58 of them need ten times the processor of the voters that we want to measure. On one machine a mass return therefore timed the camps. A borrowed cluster answers in ten minutes, and its machines differ threefold.

**What we chose, and why**

- A stand-in answers its backlog by the real rules on an overlay, so its writes carry what was shown, their places and their lines. The model judges the whole log.
- It codes its upload as it sends, and resumes from what the voter says it holds. A prototype coded its frames beforehand, and so could not lose an office.
- The stages are packages, read from the voters' profiles. The prototype matched twenty function names, which a rebuild would have broken at once.
- The offices make 3,000 requests a second, as in the real run. The prototype made 200, and so concluded that clients hardly hold the lock. With 3,000, df787f13's offices waited 2.6 to 9.5 s at p99.

**What it can't show.** It says nothing about camps. Its links are TCP, without loss, and it turns to another voter only after 5 s of silence. Its cores are twice as fast as [the virtual machines'](where-the-time-goes.md), and none of its voters is slow unless `--cores` makes one so.

## Figures

These are runs in turns on a quiet machine, with three voters of 8 cores each, and `--history 20000 --missed 20000 --backlog 10000 --no-model`.

| | commits a second | offices' p99, s | primary's µs; under the lock | follower's µs |
|-|-|-|-|-|
| df787f13 | 50,900, 50,200, 33,200 | 2.6, 2.7, 9.5 | 102 to 145; 18 to 22 | 72 to 104 |
| 2cdd7f97 | 80,700, 80,200, 80,000 | 0.44, 0.48, 0.47 | 73 to 75; 9.1 to 9.5 | 35 to 36 |

The host withheld much of the machine's time in df787f13's worst run.
