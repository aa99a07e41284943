# Cheaper columns

**Decision.** The column coder keeps its format and changes its memory. Tables are small, terms lie in batches, and a model is read into the cache in order before a long message (`wire/column/warm.go`).

**Figure.** On a crowded core a commit takes 1.33 µs to decode in place of 1.80, and 2.11 to encode in place of 2.76. A bad day gains 36% and 30%, and proposals over a quarter. The frames are the same, byte for byte.
**The aim was several times, and is missed.** The coding that each link does for itself is [traced](#who-codes-what-in-a-mass-return), but not ended.

**We would undo** the reading ahead where a server has its caches to itself. We have not timed it there.

## How it was measured

The input is from recordings of `emberlab bench settle --record`: 262,144 commits in messages of 560 with one new model, as in a span, and 30,000 commits as proposals of 560.
A harness of our own, which is not in the repository, overwrote 2 MB between messages, untimed. Builds that took turns could not be told apart, at a load of 60 to 200.
So all seven shared each of 8 cores at once, half of the cores for each mix, three times. The figures are processor time with the collector's, as the mean of 12 with the worst in brackets.

## What each change gains

These are microseconds a commit. Each row adds to the one above. Making a proposal includes reading it back.

| | usual, decode | encode | bad day, decode | encode | proposal, make | read |
|-|-|-|-|-|-|-|
| 7e82ba11 | 1.80 (2.23) | 2.76 (3.11) | 2.45 (2.82) | 4.40 (5.31) | 17.2 (20.4) | 7.6 (9.2) |
| tables of 256 bytes and not 2,048, and a symbol in one call (91800ed6) | 1.61 | 2.66 | 2.24 | 4.27 | 12.3 | 5.8 |
| terms in batches with their texts, no maps in dictionaries, ranks without a search (08711132) | 1.62 | 2.67 | 2.22 | 4.30 | 12.7 | 6.1 |
| recent bookings without pointers (1114a05c) | 1.61 | 2.67 | 2.21 | 4.24 | 12.4 | 5.9 |
| reading the model first (8c6781e1) | 1.40 | 2.23 | 1.71 | 3.45 | 12.6 | 6.3 |
| wants and UUIDs without garbage (4e46109c) | 1.35 | 2.16 | 1.59 | 3.25 | 12.0 | 5.8 |
| heads and ids by pointer (d9112297) | 1.33 (1.57) | 2.11 (2.68) | 1.57 (2.10) | 3.09 (4.03) | 12.2 (15.3) | 5.6 (6.8) |

The third and fourth rows gain no time by themselves. The batches are what lets the fifth read in order. The fourth turns 3.7 MB with pointers into 2.1 MB without, and a returning server had three such tables.
Decoding allocates 0.1 times a commit, where it was 0.27, and 0.68 on a bad day. Waiting writes gain 10 to 15%, and 23% when a bad day's are decoded.

## Against the floor

[Our estimate](tables-that-never-travel.md) for decoding is still 0.3 µs. By `perf`, the range coder is now 20% of the time, dictionaries 13%, writing the row about 14%, and reading ahead 5%.
One load takes 11%: the slot of the booking that an edit names, which the next symbol needs at once. The rest is spread over the model's many small steps.

## Tried, or only weighed

| | |
|-|-|
| Reading only ranks, indexes and tables ahead, and not the terms | It gained 4 to 7% in a run where all of them gained 6 to 14%. |
| Reading the 2 MB of recent bookings too | It lost 8% against that. |
| Reading one of their slots in each page (48894465) | Nothing that we could tell from noise. |
| A second decoder that writes the usual rows directly | Not built. By the profile it might save a quarter, and each field would be described twice. |

## Who codes what in a mass return

We logged each frame that a voter coded, and why, in six runs on 16 crowded cores. The two builds took turns, and every answer was right.

    emberlab bench settle --size small --camps 14 --returning 12 --laptops 1 --rate 1500 --backlog 20000 --missed 400000 --kill-primary --once --quick --history 100000

The counts are millions of commits at all three voters, without receipts. Coding the log once at each would be 2.0.

| | 7e82ba11 | all of the above, and 285e7fa9 |
|-|-|-|
| in spans | 2.19, 2.34, 2.25 | 2.68, 2.51, 2.18 |
| by a link whose camp has an eighth of the log around it | 0.72, 1.05, 1.02 | 0.11, 0.24, 0.18 |
| by a link that is alone, mostly a staying camp's | 0.09, 0.20, 0.24 | 0.33, 0.38, 0.19 |
| by a new link, up to its first span | 0.15, 0.14, 0.14 | 0.18, 0.14, 0.19 |
| bytes down for a commit | 9.23, 9.06, 9.23 | 9.30, 9.18, 9.22 |
| one camp server's decoding, processor-seconds | 1.61, 1.43, 1.61 | 1.30, 1.03, 1.09 |
| its applying, which did not change | 1.49, 1.25, 1.24 | 1.16, 1.12, 1.02 |

Applying was quicker too, so these runs confirm only about half of the decoder's gain.

Links code 30 to 38% for themselves, mostly by [the rule of an eighth](coding-the-log-once.md). Near the head that share is taken over only 16,384 commits, so one message of a camp can make its link leave the span.
Commit 285e7fa9 takes it over 131,072. Voters then coded 12% fewer commits, and camps got 0.7% more bytes for each, but both ranges overlap. **We took it out,** since in the field the link is scarcer than a voter's core.

Spans overlap too. A camp that comes late to a voter, as after a failover, can't join a span in its middle, and begins one beside it. One voter had three over the same 120,000 commits.

## Wrong guesses

- We expected most from flat arrays and the end of maps. A miss in the cache costs the same in either, and only reading many lines at once helped.
- We blamed the models for a camp server's time in the collector. The largest, the recent bookings, were 8% of its garbage, and the collector took about 0.2 s in five of the six runs.
- We read in a profile that over half of a voter's coding was for single links. But `SharedEncoder.Encode` calls `Encoder.Encode`, so the latter's time includes the spans. In our first run it had 3.8 s, of which 3.0 were theirs.
