# Tables that never travel

**Decision.** Columns go through a range coder of our own, with tables that both ends work out from the symbols so far (`wire/column/interval.go`). A column may have a table for each circumstance.
FSE and Huffman remain only to read old carried files. Commit 66cae593 is the last that writes them.

**Figure.** A missed commit takes 7.83 bytes in place of 8.43, and a waiting write 9.30 in place of 9.72. Coding takes about as long as before.

**We would undo** it for a library that codes whole bytes from adaptive tables as fast.

## The problem

Whole rows made a segment hold only 560 commits. Each message had a header for about 45 columns, and tables for many of them. [Earlier rounds](bytes-on-the-link.md) had found only a library that codes bit by bit, at 2.2 µs a write.
Ours has about 140 lines. It works a table out again every 1,024 symbols, and sooner at first.

## What each step gains

These are bytes an entry, without signatures and seals, on the recordings of `emberlab bench settle --record`. The first two mixes have 200,000 writes and a million commits, and the other two a fifth of that.

| | usual, up | down | bad day, up | down | `--notes`, up | down | `--uuids`, up | down |
|-|-|-|-|-|-|-|-|-|
| 66cae593 | 9.72 | 8.43 | 27.95 | 18.10 | 15.86 | 10.74 | 25.86 | 24.51 |
| the range coder (e5e28bd4) | 9.52 | 8.08 | | | | | | |
| closer predictions (c5b5948e) | 9.30 | 7.83 | 27.48 | 17.51 | 15.39 | 10.02 | 25.50 | 23.93 |

The columns show what each prediction saves on the usual mix.

| | up | down |
|-|-|-|
| The time of acceptance and the stamp, by how far the stream's clock was behind | 0.10 | |
| Whose booking an edit names, by what its head says | 0.04 | 0.01 |
| A sender and a seat, by how many there are | 0.04 | 0.01 |
| A pick, by the need's fallbacks | 0.01 | |
| Remembering 65,536 bookings in place of 16,384, for 1.8 MB more at each end | 0.03 | 0.04 |
| A line and its epoch among its stream's recent ones | 0.01 | 0.08 |
| An effect or a notice, by the row before it | | 0.06 |
| An earlier answer beside that of a neighbouring id, and its credentials by its stream | | 0.05 |

What is left is nearly all drawn at random by the traffic: windows, resources, fallbacks, words, UUIDs and places.

**Longer messages** now save only signatures, which take 75 bytes for each stream in a message. Once a link has carried 16,384 writes, a message holds up to 3,840 in place of 2,048, until the backlog is about to end.
In a return they held about 3,650. By arithmetic that saves 0.08 bytes a write in a camp of 5, and 0.27 in one of 17. Long writes gain less, since the limit on a message's weight is unchanged.

## Time

These are microseconds an entry on the usual mix. The two versions ran side by side on a crowded machine, three times, and each message counts with its best of several runs.

| | before | now |
|-|-|-|
| encoding a commit | 1.27 to 1.60 | 1.17 to 1.25 |
| decoding it and packing its row | 1.27 to 1.42 | 1.27 to 1.31 |
| encoding a write | 1.90 to 2.56 | 1.73 to 2.24 |
| decoding it | 1.48 to 1.53 | 1.35 to 1.75 |

So a voter decodes over 500,000 writes a second on each link. A camp's server spends about 2.2 s on coding in a whole return, by these figures. It decodes commits into lent memory, so they leave no garbage.
A real server on a full machine was much slower. Decoding and packing took it 3.4 µs a commit, which was two fifths of its time, and would be over 4 s in a whole return.

**We aimed to halve the decoding, and did not.** Packing is 0.42 of it. Of the other 0.85, the range coder is a fifth, ranks a seventh and writing the row a seventh, and the rest is flat.
We estimate the floor at 0.3, for a dozen symbols that no branch predictor can foresee and 100 bytes of output. Getting near it would take a second decoder that writes rows directly, and the fields would no longer be described once for both ends.

## Tried and taken out again

| | gains | costs |
|-|-|-|
| Counting only every seventh use once a dictionary has settled, and reviewing tables a quarter as often | 6% of decoding | 0.02 bytes a write, on the link that sets the time |
| S2 in place of zstd for packed rows | 0.19 µs a commit in place of 0.56 | 43 bytes on every disk in place of 34 |
| A pending answer's end as hours and minutes | 0.01 bytes | two columns |
| A profile for the compiler | nothing that we could tell from noise | |

We weighed leaving out each block's digest and sealer, which the receiver can work out. That is 0.07 bytes a commit. But a block that was decoded wrongly would then look like a forged seal.
