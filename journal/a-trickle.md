# A history that trickled in

**Decision.** A replica that is behind is sent many small blocks joined into one, under the seal of the last. A peer that keeps up gets each block as it was made.

**Figure.** A laptop that had missed 190,000 commits, made one to a block, caught up in 0.7 s instead of 18.0. That was measured on the first core.

**We would undo** it if joining came to cost a camp server more than it saves its laptops.

**What is gone.** Ranges, notices and truncation have become [segments of results](log-of-results.md), and the primary now [gives sites turns](four-rules.md#turns-at-the-primary).
Commit 3a356a2 is the last that has the mechanisms as they are described below.

## The problem

The benchmarks make their million missed commits in a rush, in blocks of hundreds. In a real 36 hours nearly every commit
is a block of its own, with a seal of 104 bytes that takes 60 µs to check. We suspected that catching up would then be slow,
and that no benchmark would show it. It was.

A throwaway build, whose primary ended each block after one write, committed plain bookings while two replicas were down: a laptop,
and another camp's server. The real build then took over the folders. Each time runs from the laggard's start until it serves
the last commit. They are single runs on a busy machine, and the bytes are those of messages, without TLS.

| 190,000 behind, not truncated | made in a rush | one to a block | and now |
|-|-|-|-|
| a laptop, from its server on the LAN | 0.6 s | 18.0 s | 0.7 s |
| bytes a write | 19.5 | 221 | 22.2 |
| CPU seconds, at the server and the laptop | 0.1, 0.8 | 6.2, 23.8 | 1.0, 1.0 |
| a camp's server, from a voter over `geo` | 3.0 s | 5.6 s | 3.0 s |
| bytes a write | 6.3 | 6.3 | 6.3 |
| CPU seconds, at the voter and the server | 0.5, 1.1 | 4.5, 1.3 | 0.8, 1.1 |

Next to nothing went the other way. Far links already joined blocks, so there only the voter suffered: it sought each block on
the disk, for 20 µs. Near links sent each block as it was stored, seal and all.

**Behind the truncation point nothing was wrong,** since ranges don't remember their blocks. At 300,000 behind, the laptop took
0.6, 0.8 and 0.7 s in the same three columns, and the camp 3.4, 3.5 and 3.5 s. So it was the shorter absence that cost more.

**Nor was the backlog a new case.** `settle` already accepts it one write to a request, from many clients, with stamps spread over 36 hours;
[uneven traffic](uneven-traffic.md#what-broke-nothing) has one made across 5,630 restarts.

## The choice

After a block of under 32 entries, the store reads those of the next 256 commits in one scan (`History.Blocks`). And a neighbour that is
behind such a block, and 32 commits more, is sent up to 256 as one. Long blocks, and a peer that keeps up, go as before: encoded once for all.

These were weighed and not built:

| | Why not |
|-|-|
| Check only every so many seals | The commits between would be served unproved, or held back. And the bytes would stay. |
| Always join on near links | A hub would encode a flood once for each laptop. |
| Rewrite a range's blocks as one when it is complete | It would also save disk: a voter's folder had 56 MB for 17. But every body would be written twice. Truncation bounds the waste. |

`/v1/log` still reads one block at a time: `emberline audit` of those commits took 7.1 s for 3.1.

## A backlog of long writes

A busy voter leaves a backlog in its sender's connection ([the primary](primary.md#fairness-without-a-fair-queue)), and knew one by its messages of
1,024 writes or more. But a message also ends at a megabyte, so writes of over 1 KB always passed. With one camp that hardly showed. Then six
returned at once on `geo`, each with 40,000 bookings whose long notes compress well:

| a backlog is known | by its count | or by its bytes |
|-|-|-|
| the most writes waiting at a voter | 215,891 | 18,405 |
| the slowest final result at an office | 11.3 s | 1.8 s |
| the largest voter's peak memory | 903 MB | 330 MB |
| the time to settle | 14.2 s | 14.4 s |

## A session across many restarts

A token names each stream in which its client has a write waiting, and each start begins a stream. We thought of keeping only the newest write,
since it travels after all that its origin had seen. But an earlier one that has committed meanwhile travels as a commit, perhaps by another link, and a
thief can withhold one. A replica could then hold the newest alone, and serve a view without the client's own write. So [the limit](../spec/sessions.md#sessions) stays.
