# Uneven traffic

**Decision.** Whatever crosses a link or holds the lock is bounded in bytes as well as in writes. The primary's proposals end at 256 KiB, so that heartbeats don't wait long behind them.

**Figure.** With three voters on uplinks of 20 Mbit/s, 5,000 bookings with long notes caused 5 elections in blocks of 1 MiB, and none in blocks of 256 KiB.

**We would undo** the limit on proposals if heartbeats had a connection of their own.

**What is gone.** Ranges, which could be megabytes long, have become [short segments](log-of-results.md). Commit 3a356a2 is the last that has them.

## The method

The simulation and the benchmarks draw short, even writes. So we read the core for sizes that meet a timeout or the lock,
and then tried other shapes on real processes. The scripts were thrown away. Times are single runs, on a busy machine.

## A range of long notes on a thin link

A trimmed range has one seal, at its end, and so travels as one frame. With 1,000 random characters in each note that is
over 3 MB, or over a minute of `thin`. Two rules assumed small frames: a frame had two minutes in all, and a source that
had brought no commit for 10 s was left for the standby. That one then sent the same range, over the same link.

| a camp returns on `thin`, and lacks | before | only a pause counts against a frame | and its voter is not left |
|-|-|-|-|
| 10,000 bookings with such notes | one range in 420 s | settles in 329 s | 171 s |
| 14,000 that also have 32 needs and the longest ids | no commit in 500 s | not run | 395 s |

The replica is not told of bytes, but a link that has outlived its silence without a message must be getting some. It
believes that of a voter only, since a thief could trickle for ever.

Ranges in pieces would also suit a link that comes in short spells. That was weighed and not built: each piece would need a
seal, or be held unproved until the last. With the camp's server dead, the first row took 344 s, because a neighbour
discredited the silent hub and fetched the ranges itself.

## Retries from all over the history

The result of a retry is in the history, and to read one entry is to decode its range. One batch of 10,000 retries, picked
evenly from 800,000 commits, took the primary:

| | in the order of their commits | shuffled |
|-|-|-|
| read under the lock | 0.6 s | 5.4 s, and it lost the lead |
| sorted, and read beforehand | 0.3 s | 0.3 s |

Sorting alone was weighed and not built. The first column is about what it would give, and is over the election timeout.

## Large blocks between offices

Heartbeats wait behind a block. 5,000 bookings with long notes, with the offices' uplinks slower than `wan`:

| voters, uplink | blocks of 1 MiB | of 256 KiB |
|-|-|-|
| 3, 20 Mbit/s | 5 elections, 9 s | none, 5 s |
| 5, 20 Mbit/s | 7 elections, 16 s | none, 9 s |
| 3, 10 Mbit/s | 11 elections, 21 s | none, 8 s |

We had guessed that each new primary would fail in the same way for ever. It didn't: the commits got through between elections.

## What broke nothing

- 290,000 writes under UUIDs that all wanted one resource, half of them amends of one booking, 111,000 of them in a cut-off camp.
- 27,000 bookings of 32 needs and the longest texts, a third of them in a cut-off camp.
- 5,630 streams, from laptops that were killed after every request while cut off. They settled in 14 s on `geo`, and a client's session had grown to 12 KB.
- Five random mixes of batches of up to 10,000 with kills, pauses and cuts: no acknowledged write was lost, and no result changed.
- In one process, 270 seeds of skewed ids, windows, fleets and authors. Columns, snapshots, bulk loading and both kinds of view agreed with plain execution.
