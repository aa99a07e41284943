# Bytes on the link: rows or columns

Writes and commits travel between sites as columns with dictionaries (`internal/wire/column`). In a recorded return of a camp, a write takes 9.06 bytes
up and a commit 6.51 down, before signatures and TCP. Rows with zstd take about 35 and 23. We would go back to rows if the satellite links became
so fast that coding took longer than sending: a write takes 1.4 µs to encode and 0.8 to decode. These are the figures of [the third round](#a-third-round-results), and [a later entry](tables-that-never-travel.md) has today's.
The earlier rounds measured trimmed entries and notices, which are gone. Commit 3a356a2 is the last that has them.

## The problem

A returning camp sends 200,000 writes up a 2 Mbit/s link, so each byte of a write is 0.8 s of waiting. At the baseline
(`252374d`), rows with zstd cost 36.9 bytes a write up and 30.2 down in `emberlab bench settle`, against targets of 16
and 13. The link alone then needed 29.7 of the 32.2 s.

**The choice:** columns with dictionaries (`internal/wire/column`, dbb415b) on links between sites. Rows with zstd stay on disk,
in the Raft log and inside a site, and as the escape for any message that columns refuse.

## The two, measured

`go test ./internal/wire/column -run - -bench Return -benchtime 1x` repeats this. It counts frames, without TLS and TCP,
on a new connection for each line. The figures are from a3058bd, when rows were still as at the baseline, and the times from one run on a busy machine.
[Authors](revocation.md#what-an-author-costs), [seals](signed-commits.md#cost) and [signatures](signed-writes.md#what-it-costs) came later, and rows now use zstd's fastest level.
Trimmed entries and notices were forms of a commit then, and have since given way to results.

*Season* is the benchmark's traffic. *Agency* is made to differ from it: every ID a UUID, notes in real English (Newton's
*Opticks*), times to the minute, seven decimals, a quarter of all writes puts, 2,400 authors on 600 streams.

| an entry | season: rows | columns | agency: rows | columns | season, µs to encode + decode: rows | columns |
|-|-|-|-|-|-|-|
| backlog, 2,048 a message | 34.6 B | **9.6** | 57.0 | **24.9** | 1.2 + 0.3 | 1.5 + 1.0 |
| missed commits, trimmed, 4,096 | 23.9 | **6.4** | 62.5 | **24.8** | 0.7 + 0.2 | 1.0 + 0.6 |
| notices, 512 | 5.3 | 1.6 | 5.6 | 1.2 | 0.2 + 0.1 | 0.4 + 0.2 |
| live commits, 512 | 40.5 | 11.5 | 74.7 | 27.6 | 1.0 + 0.3 | 2.0 + 1.2 |
| live commits, 32 | 60.5 | 17.6 | 89.1 | 33.1 | 1.7 + 0.6 | 2.8 + 1.7 |
| one write alone | 104 | 26 | 159 | 41 | 0.4 + 0.3 | 4.2 + 2.1 |

A new connection pays for learning: the first 20,000 writes take 10.7 bytes each. Figures for whole runs, with handshakes,
TLS, TCP and notices counted in, are higher still: see [docs/performance.md](../docs/performance.md).

An agency that uses only random UUIDs can't meet the targets with any encoding: 15.25 of its bytes are the ID's 122 random
bits. The rest of its write takes 9.6. It is also slower: 2.3 to 4.8 µs to encode in those batches.

Columns cost about 1,450 lines, and memory at each end of each direction that carries entries: 2 to 4 MB for season, 3 to
8 for agency. Dictionaries stop at 16 MiB by their own count, and then start afresh.

**Why not everywhere.** A block on disk must stand alone. With a new model for each message, a range takes 9.1 bytes an
entry rather than 23.9, but a block of 128 takes 32 rather than 48, and every replica decodes all of history at each
start, where columns take about three times as long. Inside a site, a packed block is passed on with no encoding at all.

## Where the 9.6 bytes go

Windows 1.6, resources 1.4, notes 1.3, fallbacks 1.2, the 5% of IDs that are UUIDs 0.8, targets of amends and cancels 0.6,
sender 0.6, stamp 0.5, places 0.5, crew and incident 0.5, outline 0.35. Sequence numbers and ID counters cost next to nothing.

## What each idea saves

Bytes an entry that are added when that one idea is taken out. These were measured on the first version, which took 9.66
up and 6.44 down for season, and 24.84 and 24.78 for agency.

| | season up | down | agency up | down |
|-|-|-|-|-|
| one model for the whole connection, not one a message | 4.20 | 2.63 | 4.98 | 13.79 |
| FSE (zstd's entropy coder, alone) for each column, not zstd | 3.87 | 1.78 | 3.96 | 2.90 |
| notes as words from a dictionary | 1.57 | 1.30 | 2.90 | 2.50 |
| UUIDs as bits, not text | 0.23 | 0.22 | 3.64 | 3.51 |
| a target as a reference to a recent UUID | 0.20 | 0.16 | 3.55 | 2.96 |
| ranks by frequency, not by first sight | 0.37 | 0.19 | 0.30 | 0.38 |
| times as hours and minutes, which finds any grid | 0.35 | 0.30 | 0 | 0 |
| circles of resources that stand in for each other | 0.30 | 0 | 0 | 0 |
| an amend beside its booking's earlier need | 0.23 | 0.10 | 0.36 | 0.38 |
| "the same sender again" | -0.01 | 0.66 | 0 | 0 |
| a place beside the resource's last one | 0.07 | 0.03 | 0.29 | 0.47 |
| a put's kind and tags "as before" | 0.03 | 0.04 | 0.22 | 0.21 |
| the seventh decimal in its own column | 0.08 | 0.04 | 0 | 0 |
| fallbacks ranked by the wanted resource's kind | 0.06 | 0 | 0.10 | 0 |
| a sender's usual crew | 0.05 | 0.01 | 0.13 | 0.11 |
| crews and incidents ranked by stream | 0.01 | 0.05 | 0 | 0.29 |
| starts beside a slow average, not the last start | 0.05 | 0.04 | 0.04 | 0.04 |
| zstd on new text, where it beats FSE | 0 | 0 | 0.02 | 0.06 |

The last stays although it hardly pays here: it is all that finds repeats in IDs, conditions and notes that don't split
into counters and words.

## What didn't pay

- **Finer buckets for numbers.** The first guess kept two bits after a number's leading one in its column. One is better
  (9.59 against 9.66, and 13.2 against 13.7 in messages of 128), three worse (10.03), none 9.67. Tables cost more than precision gains.
- **Huffman rather than FSE:** 0.1 more in large messages, 0.2 less in small ones. Trying both saves 0.04 of the
  backlog, and codes every column twice. Trying zstd on every column saves 0.01 at most.
- **Resources ranked by stream:** 0.03 worse for season, and 0.43 worse for agency's 600 streams, which each learn too slowly.
- **A column of fallbacks for each kind:** 0.01 worse. Circles of 1,024 rather than 256: no gain.
- **Remembering 65,536 bookings** rather than 16,384 saves 0.03, for 1.2 MB at each end. We keep the smaller.
- **Batches of 4,096 writes** rather than 2,048 save 0.11 bytes, which is 0.09 s. The first and last batch would each
  spend 0.08 s longer on the link, so the batch stays.

## Every byte of a return

At bb040d9 a return took 10.1 bytes a write up and 8.5 down, where `BenchmarkReturn` said 9.3 and 6.4. We recorded the frames of
one `settle --size small`, and decoded them again.

| Up | bytes a write |
|-|-|
| columns: bits that go as they are | 4.42 |
| columns: symbols, at their entropy within each message | 4.61 |
| columns: FSE's tables, states and rounding, and headers | 0.26 |
| signatures, five a message, and papers | 0.19 |
| counting: the benchmark divides by 200,994 writes, but 202,752 crossed, 1,922 of them retries | 0.08 |
| TCP and IP, 52 bytes in 1,500 | 0.34 |
| the rest: dials, handshakes, TLS records, and fresh writes in small messages once the backlog has gone | 0.19 |

No write crossed twice, and no chain value at all: both ends know those already. The standby link and every status came to under 3 KB.

Down, an entry took 6.8 bytes. That is more than 6.4 because four clients take turns within each request. The rest of the gap is the camp's own
writes, which the benchmark doesn't count in that direction: 146,000 of them came back trimmed, at 7 bytes, because they were committed
while the camp was still catching up. Only the last 56,000 came as notices. TCP adds 0.3.

So there was little slack. Working the generator's entropy out by hand, column by column, we found the windows, resources, fallbacks, crews
and words each within about 0.05 bytes of it. Targets were 0.13 above, and senders with stamps about 0.1.

## A second round

Bytes an entry, without signatures, as each idea was added. *Recorded* is that return; the downward figures are for the first 400,000 commits.

| | recorded up | down | season up | live, 128 | agency up | down | live, 128 |
|-|-|-|-|-|-|-|-|
| before | 9.28 | 7.04 | 9.34 | 14.02 | 24.57 | 25.08 | 29.97 |
| a Huffman code that is kept between messages, where it beats FSE | 9.20 | 7.00 | 9.25 | 12.56 | 24.51 | 25.06 | 28.83 |
| a retry as a step back to its original | 9.12 | 7.00 | 9.25 | 12.56 | 24.51 | 25.06 | 28.83 |
| a resource's name as a stem and a number | 9.07 | 6.97 | 9.20 | 12.46 | 24.51 | 25.01 | 28.53 |
| a target by its place among its client's standing bookings | **9.02** | **6.95** | 9.15 | 12.44 | 24.51 | 25.01 | 28.52 |

Only the recording has retries. Small messages gain most: one write alone takes 18.8 bytes rather than 25.6 (agency: 34.7 and 40.6), and live commits in
32s take 17.2 rather than 20.8. The time in a version 7 UUID is now coded too: with such IDs, agency's backlog takes 19.5.

It cost about 280 lines, and up to 13% more CPU to encode and 16% to decode, 8% for the recorded backlog (the best of 15 runs, on a busy machine).

In `settle --size small` at 0ce1fc7, bytes up fell from 10.09 to 9.86, and `link_floor_s` from 8.12 to 7.93. That is one run each, on a machine too busy
to compare times. Bytes down rose from 8.51 to 8.63 although each entry is smaller: the later a camp catches up, the more of its own writes come trimmed.
We had hoped for a whole byte, and guessed that chain values were being repeated.

Built and taken out again, with what each saved on the recording:

| | saves | why not |
|-|-|-|
| An adaptive binary arithmetic coder (kanzi) in place of FSE | 0.19; 1.66 in messages of 128 | 2.2 µs a write to encode, at eight decisions a symbol, against FSE's 0.16 |
| `huff0`'s own reuse of its last table, or FSE if smaller | 0.08; 0.89 in messages of 128 | codes every column twice. Alone it loses 0.06 |
| Messages of 3,840 in the middle of a backlog, and of 1,024 at its end | 0.05 if all are that long, and by arithmetic 0.08 of signatures (0.29 with 17 streams) | see below |
| Remembering 65,536 or 131,072 bookings | 0.03, 0.04 | 1.2 or 2.7 MB at each end |
| A column of seconds for each order of two streams | 0.01 | |
| A place beside the mean of its circle | nothing; agency loses up to 0.07 | |
| Guessing that a word is followed as it was twice before | nothing; agency 0.16 | agency quotes one book several times over, so that may be the workload's doing |
| Two bits after the leading one, now that tables are kept | nothing; agency 0.05 | |

Longer messages are the largest gain left, about 0.1 s. But a fresh booking commits after all that the primary holds, and 1,800 more writes are some
40 ms at its ceiling, where `office_final_p99_ms` has 26 to spare. A drop would also lose more. The machine was too busy to measure either, so the size stays.

Weighed and not built:

- **Notices for the camp's own writes while it catches up.** They would save 0.8 of the 8.8 MB that go down. But a range can't mix notices with trimmed
  entries, so the camp would have to trim them itself, and at the link's full rate the download still ends first. It does so narrowly, and not on a busy machine: this is the next thing to try.
- **An amend of an old booking beside its committed window**, an estimated 0.1. Both ends would have to look it up as of one commit, and a model now knows only its connection.

## A third round: results

A commit is now its result, and travels in segments of at most 64 KiB. A write now carries its site, and an amend or a put also carries
the positions of its session's earlier writes. We ported the coder and ran the traffic of `BenchmarkReturn` through the old and the new one side by side.
The bytes include each message's digest and seal. The times are the best of nine runs of each message.

| bytes an entry; µs to encode + decode | season: 3a356a2 | now | agency: 3a356a2 | now |
|-|-|-|-|-|
| backlog, 2,048 a message | 9.15; 1.44 + 0.82 | 9.12; 1.40 + 0.80 | 24.51; 1.87 + 0.77 | 24.46; 1.88 + 0.87 |
| missed commits: 4,096 trimmed entries then, 64 KiB of results now | 6.36; 0.87 + 0.49 | 6.34; 0.82 + 0.47 | 24.83; 2.25 + 0.98 | 24.93; 2.22 + 1.04 |
| live commits, 128 a message | 12.48; 1.81 + 0.91 | 8.71; 1.14 + 0.59 | 28.55; 2.76 + 1.19 | 27.32; 2.20 + 1.03 |
| live commits, 32 a message | 17.24; 2.25 + 1.04 | 12.64; 1.57 + 0.73 | 33.18; 3.07 + 1.30 | 31.21; 2.91 + 1.36 |
| one write alone | 20.29; 3.32 + 2.71 | 20.50; 3.84 + 3.35 | 36.86; 3.93 + 2.97 | 37.08; 4.38 + 3.40 |

Two things grew. Agency's missed commits take seven times as many messages, and each has 105 bytes of digest and seal. A write that travels alone
has one more symbol, for its stream.

That benchmark has no sessions, and its clients don't take turns within a request. So we also recorded the large messages of one `settle --size small`:
202,752 writes up and 1,277,536 results down. These are the bytes of their columns alone, as each idea was added.

| | recorded up | down | agency up | down |
|-|-|-|-|-|
| the port, with each position coded by itself | 9.53 | 6.79 | 24.50 | 24.76 |
| positions as "the same as this sender's last" | 9.11 | 6.79 | 24.50 | 24.76 |
| a dictionary's guess leaves no gap among the ranks | 9.10 | 6.78 | 24.50 | 24.76 |
| the stream first, and then the sender among that stream's | 9.10 | 6.56 | 24.53 | 24.81 |
| two bits after a number's leading one in its column | **9.06** | **6.51** | 24.46 | 24.73 |

We had guessed that positions would be rare, and would cost nothing in the benchmark. But its clients send one write in a hundred again at another
replica. In a cut-off camp that write never commits, so every later amend and put of the session names it. Only the recording showed this.

The two bits had gained nothing in the earlier rounds. We think that they pay now because each of a stream's few senders has a symbol of its own.

Tried on top of these, and taken out again:

| | saves up | down | |
|-|-|-|-|
| Remembering 65,536 or 131,072 bookings | 0.03, 0.04 | 0.01, 0.02 | It takes 1.2 or 2.7 MB at each end. |
| Incidents ranked by crew, not by stream | -0.01 | 0.02 | |
| A symbol of its own for each number below 16 or 32 | -0.01 | 0 | |
| A retry's id leaves its client's counter where it is | 0 | 0.01 | |
| Counts of ranks, or of symbols, that are halved less often | 0, -0.01 | 0 | |

Little is left in the columns. Their symbols take 0.15 bytes a write more than their entropy up, and 0.10 down. Coding them from counts that both ends keep could
win that back, but we know of no library that does it fast enough.
