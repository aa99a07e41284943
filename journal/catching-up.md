# Catching up: ranges of results, or a checkpoint's changed chunks

**Decision.** A replica that is far behind is sent the results that it lacks, in the order of the log. It is never sent a checkpoint of the state.
The one exception came later: an archived season is replaced by [a base](seasons.md), since its results can then be dropped.

**Figure.** For a million missed writes the best checkpoint took 17.6 MB, and results in equal coding 19.4 MB. That tenth did not pay for a second way to commit.
In the columns that far links use, the results take 6.4 MB.

**We would undo** it if old results could be dropped, or if most writes overwrote one another. A checkpoint would then win by far.

**What is gone.** The trimmed *ranges* of this entry have become [segments of results](log-of-results.md).
Commit 3a356a2 is the last that has ranges, and 973ddb6 has the checkpoint that lost.

## The problem

A replica behind its peer's truncation point can't be sent the writes that it missed, since their bodies are gone.
Bayou sends the whole database. At 2 million bookings and 10 Mbit/s that is most of a minute, so we need less:
either the chunks of a checkpoint that differ from the receiver's, or the trimmed results that it lacks.

**We kept ranges.** They did not win on every count: in equal coding, the best checkpoint was 10% smaller than the best ranges.

## What was built

The checkpoint is commit `973ddb6` (`internal/lab/checkpoint`), removed in `ce557a3`. **It was never wired into a
running replica.** It is a package that cuts a real `booking.State` and one compact result per write (with crew, incident and
note) into content-hashed chunks, lists them in a manifest, sends those that the receiver lacks, and builds a new
state, which it hands over whole or not at all. Every install was checked by `Sum`, and every 997th write against the sender's.
There is no network, disk or tentative tail in these figures.

The order of the rows decides how many chunks a write dirties, so we tried three, each with chunks of about 16, 256 and 4,096 rows:

- **by id:** one table, each booking's fate beside its result;
- **by calendar:** results in commit order, and holds by resource and time;
- **by commit:** results in commit order, and a side table that says only "cancelled" or "amended by commit n".

In the last two, results never change, so their chunks are 16 times longer, up to 4,096 rows.

The data is `lab/traffic`, seed 1: 4,900 resources, 2 million bookings, then the usual mix from 72 clients on 18 streams.
Both sides use rows and the same zstd settings, and neither carries prints (the fingerprints that tell a retry from a different write). Chunks are compressed together in parcels the size of a range.

```
git checkout 973ddb6
go test ./internal/lab/checkpoint -run Measure -measure -v -timeout 30m
```

## Bytes

In MB, chunks + manifest. The empty receiver fetches all 3 million commits.

| missed writes | 1,000 | 100,000 | 1 million | empty receiver |
|-|-|-|-|-|
| ranges, in rows | 0.026 | 2.41 | 24.1 | 66.8 |
| ranges, in tight rows (below) | **0.021** | 1.95 | 19.4 | 57.0 |
| by id, 16 | 0.21 + 2.01 | 9.16 + 2.11 | 43.8 + 3.0 | 54.7 + 3.0 |
| by id, 256 | 2.71 + 0.13 | 31.1 + 0.13 | 53.5 + 0.2 | 53.7 + 0.2 |
| by id, 4,096 | 18.0 + 0.01 | 37.3 + 0.01 | 53.2 | **53.2** |
| by calendar, 16 | 0.21 + 2.12 | 9.06 + 2.16 | 34.3 + 2.5 | 72.8 + 2.5 |
| by calendar, 256 | 2.24 + 0.13 | 16.8 + 0.14 | 34.8 + 0.2 | 71.6 + 0.2 |
| by calendar, 4,096 | 11.8 + 0.02 | 17.3 + 0.02 | 34.8 | 71.5 |
| by commit, 16 | 0.046 + 0.13 | 1.90 + 0.38 | 18.1 + 2.2 | 55.3 + 2.2 |
| by commit, 256 | 0.126 + 0.01 | 1.88 + 0.10 | 17.6 + 0.2 | 54.4 + 0.2 |
| by commit, 4,096 | 0.132 + 0.01 | **1.87 + 0.02** | **17.6** | 54.3 |
| *ranges in columns, as far links now carry them* | 0.012 | 0.67 | 6.4 | 19.5 |

The starting design guessed that ranges would be smaller for a 36-hour absence. That holds against the two natural layouts: bookings fall
all over the season and random ids all over the key space, so a million writes dirty most of even the smallest chunks.
It is wrong against the third, which is nearly ranges itself. That one wins by leaving out each write's name and each put's resource,
and by pointing at commits where ranges spell out an id.

**The best case for each.** Tight rows give ranges those of the savings that lose nothing; we only sized them. A tree of hashes
would shrink a checkpoint's manifest, so its best case is the first figure in each cell. The data flatters "by commit": the receiver's
2 million bookings had never been changed, so it had no side table to go stale. Columns save far more than either choice does. We didn't
try them on a checkpoint, whose results they should suit as well, so the last row is not a comparison.

## CPU, memory and disk

CPU seconds on one core of a busy machine, without the collector. Ranges ran three times and the checkpoint (by commit, 4,096) twice.

| missed writes | 1,000 | 100,000 | 1 million | empty receiver |
|-|-|-|-|-|
| sender, ranges: pack | under 0.005 | 0.06–0.09 | 0.6–0.9 | 1.7–2.0 |
| sender, checkpoint: cut and pack | 0.5–0.6 | 0.7–0.8 | 1.7–2.0 | 2.5–2.7 |
| receiver, ranges: unpack, check the chain, apply | under 0.005 | 0.13–0.24 | 1.6–2.7 | 3.9–5.1 |
| receiver, checkpoint: unpack, hash, install | 1.8–2.2 | 1.7–2.7 | 2.4–4.3 | 2.6–3.3 |

A cut by calendar took 1.8 to 2.8 s, and by id 3.5 to 6.9 s. Ours cuts and installs everything each time; tracking dirty chunks would
bring the small cases down, for more code. The receiver also needs a cut of its own to compare with, which isn't counted here.

Ranges need memory for one range at a time, and no disk beyond the history. An atomic install needs a second state, 87 MB, beside the one
being served. Ours also holds its 187 MB of rows in memory; a real one would keep them on disk, 54 MB packed, in place of the ranges.

## Resuming while the sender moves on

A range never changes and is the same on every peer, so an interruption costs the message in flight, and what has arrived is already being served.
A checkpoint is of no use until its last chunk. We fetched half of the million-write case, and let the sender commit 30,000 more, ten seconds' worth.
Then either the receiver turns to the new checkpoint, or the sender must have kept the old one:

| MB, for chunks of 16 / 256 / 4,096 rows | fetched in vain | or kept by the sender |
|-|-|-|
| by id | 2.1 / 15.0 / 27.3 | 4.5 / 29.7 / 52.6 |
| by calendar | 2.0 / 7.8 / 9.3 | 4.0 / 15.6 / 18.0 |
| by commit | 0.06 / 0.22 / 0.44 | 0.11 / 0.39 / 0.80 |

## The choice

The checkpoint's lead in the main case is 1.9 MB, or 1.5 s of the link, in a coding that we no longer use there. For that it would need agreed
checkpoint CSNs, pinning, a second state, and a second way to commit, with its own crash cases. It can't be checked against the hash chain, because
it has dropped what the chain covers. Ranges are the ordinary path, and a camp that is still catching up gains from every block.

**A checkpoint would win** for an empty replica: 5% fewer bytes than tight rows, and less CPU, since it applies no booking that was later moved
or cancelled. The same goes for every start, which folds all ranges; voters later got a [local snapshot](voter-restart.md) for that. It would win by far if old results could be dropped, or if most writes
overwrote one another, as positions reported every few seconds would. While every write keeps a result for ever, the state is as long as the history.
