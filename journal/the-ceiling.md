# What a commit costs the voters

**Decision.** The draft only decides and applies. It decodes 16 requests ahead, and fetches what they name. Hashing, sealing and coding have other lanes, and a voter that follows decodes a proposal before it commits.
A write that waits for its commit still records a tentative answer. A busy voter finds that on a [sketch](#sketches), and replays nothing for it.

**Figure.** On a crowded machine, whose cores did about half their usual work, `bench ceiling` held 30,000 a second with a p99 of 159 to 183 ms in three runs. At c039b38d, 25,000 had taken 774 ms there. The best run at 45,000 took 288 ms, and the worst at 40,000 took 804.
**It has not been shown to reach 100,000.** The limit is each voter's lock, and over half of that goes on tentative answers. The draft takes 6.5 to 7.5 µs a write there, where the floor is 4.5 to 8.

**We would undo** the sketch if dispatchers minded the further changes that it can list. We would undo the tentative answer if 100,000 a second were needed from offices' own clients on slow cores. That takes a new rule for the list of changes.

## The draft

We decided 495,000 recorded writes again, two builds side by side, at a load near 70. The digests were equal. These are µs of processor time.

| | usual | bad day |
|-|-|-|
| hashing bodies and the chain, now on another lane | 0.4 | 0.5 |
| deciding and applying | 8.2 | 9.6 |
| the same with `Rules.Expect` | 6.5 | 7.7 |

Most of what went was waiting for calendars and rows. What is left is flat: applying 1.6, notices 1.3, the operations 1.1, and decoding and fetching 0.6 each. Fetching the write's own record too gained nothing that stood out from the noise.

The primary still applies each result twice, to the draft and to the log. The second takes 2 µs, and is not on the draft's core. To hand the log a fork of the draft in its place would copy some hundreds of calendars for each block. We did not build that.

## The lock

One voter in one process took 100,000 writes from its own clients, in batches of 100 that waited for their commits, and 200,000 from others. That stands for 3 s at the target.

| | processor seconds |
|-|-|
| accepting, with the tentative answer | 1.74 |
| applying all commits | 0.95 |
| giving final results | 0.66 |
| replaying its own tail | 0.57 |
| putting its own commits on top of a pinned view | 0.41 |
| receiving the others' writes | 0.27 |
| all | 4.86 |

A final result is since worded from the client's own request, which was 0.35 of that row. Over half of the rest is for an answer that the client is never given.
But a copy that records no answer makes a change that its owner must acknowledge, so to leave it out would alter what users see.

On real processes, a quarter of a starved voter's lock went on the order of edits. The benchmark's twelve sessions each have many requests open, and each of those may begin a line.
Lines ended only when the *view* had the session's commits, so they piled up whenever that lagged. Several lines now end as soon as the log has the commits.

## Sketches

Another 28% of the lock went on replaying the voter's own tail, so that the next write could be answered on it. The view also stayed behind for that, so each block was applied to a fork, and own commits went on top as receipts.
All that served clients who are given only final results.

A voter's view has always left out the other voters' writes. For such a client it may now leave out its own too. The answer comes from an overlay on the head that each block empties, so it is one that another voter could have given.
The view is not looked at, and so follows the head for nothing. This needs 128 own writes under way, commits that flow, a wait of a second or more, a session with nothing uncommitted, and no holds (`replica/sketch.go`).
Retries of committed writes take the same way, since one look at the view would bring all the replay back. If the wait does run out, the client gets the recorded answer, and streams and the list of changes correct it as they do any other.

These are single runs of `emberlab bench ceiling --history 200000 --steps 1 --rate N`, with one build of 57843fdf that could leave each change out, on 16 cores at a load near 110.

| | p50, ms | p99 | changes listed |
|-|-|-|-|
| 30,000 a second, with neither change | 375 | 955 | |
| lines end with the log | 143 | 259 | 13,615 |
| **and sketches** | 115 | 163 | 11,031 |
| `--mix bad-day` at 20,000, at ad080743, without sketches | 283 | 808 | 18,164 |
| **with them** | 140 | 230 | 21,985 |

A sketch lacks some waiting writes, but lies on a later commit than a view that lags. So it listed a fifth fewer changes on the usual traffic, and a fifth more where everybody wants tomorrow.
Nor does a crew get an early 403 there for another's booking; the rules reject the edit. Two seeds in five of the simulation use sketches at any load.

## What is left

At 45,000 a second a follower's lock was held 70 to 85% of the time. The generator took 1.1 cores and was up to 20 ms late, few syncs took over 15 ms, and the busiest uplink carried 37 of its 100 Mbit/s.
About 100 ms of each wait are two round trips between offices, two syncs and the gap between blocks.

| share of the lock | |
|-|-|
| deciding the tentative answer, which takes two runs of the rules | 33% |
| carrying it out, wording it, its ticket, and the rest of accepting | 22% |
| applying and numbering all commits | 24% |
| giving final results | 11% |

No function there has over 4% to itself. We weighed three ways on, and built none:

| | |
|-|-|
| Sketching outside the lock, on a copy of the tables | We reckon 1.5 to 1.75 times the rate. But answers name their places in the stream, so all other writes would have to wait for that job. |
| The primary fills in the answer | The draft would decide each write twice, and be as slow as the lock is now. |
| No answer for a client that waits | It would halve the lock's work. The list of changes, `keep` and holds would each need a rule for a wait that runs out. |

## A steady 3,000 a second

With two camps of 17 that each wrote 75 times a second, a laptop took 0.051 cores and a server 0.16, while profiled on a crowded machine. At the laptop, applying and replaying were 23% each,
collecting about 20%, and signatures and system calls 8% each. So we went for what is paid at each waking:

- Camps get commits every 140 ms, not 60. `BenchmarkFollow` takes 0.028 cores at 60 ms and 0.017 at 200. A hub could instead hold blocks for the laptops that wait for none, but a client that moved between laptops would then be answered `pending` more often.
- A small heap may gather 12 MB of garbage at a laptop, 32 at a server and 256 at a voter. A laptop with 2 million bookings had that much already.

We ran builds from before and after side by side, once, with two such camps each. They also differ in other work on the view and the tables, so this is not the gain of those two changes alone.

| | before | after |
|-|-|-|
| commits a second, of 3,000 offered | 1,313 | 2,991 |
| the median laptop's cores | 0.064 | 0.045 |
| its peak, MB | 71 | 81 |
| a server's cores | 0.16 | 0.14 |

At that crowded price 560 laptops and 35 servers take 30 cores, before the voters and the load. **So we don't expect 600 replicas to fit 32 cores with room to spare, and have not tried them.**

Signatures are checked as before:

| | why not |
|-|-|
| multiples of each busy key, worked out once (0d9ca1e3) | 37 µs against 60 with warm caches is too little for cryptography of our own |
| checking in batches | it accepts some signatures that a single check refuses, so a thief could show a camp writes that no voter takes |
| only each stream's last in a message | an estimated 1.6 cores of 32. A relay could then hold a bad signature in the middle, and would have to check and hold back wherever it ends a message |
