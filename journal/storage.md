# What goes on disk, and how we know it is still there

**Decision.** A data folder holds two Pebble stores: one for tentative writes, which may exist nowhere else, and one for the history, which can be fetched again.
A witness file and a tally let each store notice that it has lost something.

**Figure.** We damaged the files in 1,074 ways. With Pebble's checks and our checksums alone, at least 61 stores opened with wrong contents. With the witness and the tally, none did.

**We would undo** the witness and the tally if Pebble came to report such damage itself.

**What is gone.** The history now holds [segments of results](log-of-results.md), and nothing is trimmed. Commit 3a356a2 is the last that has the layout that is described below.

## The problem

A laptop stores 3,000 commits a second within 0.02 cores, 150 MB of memory and 100 MB of disk. It also
holds tentative writes that may exist nowhere else. A full disk, a failed sync or a flipped bit may stop it, but must
never make it acknowledge what it lost.

## The layout

**A key per block, not per write.** A throwaway prototype, which is not in this repository, measured 23 µs a write for SQLite rows, 8.5 for Pebble with three keys
a write and 0.6 for Pebble with a key a block. We did not measure these again. Tentative writes get a key per segment of one
stream, history a key per log block and per range. A value is the form that travels between replicas, so a block that
arrives packed is stored and forwarded as it is, and Pebble's own compression is off.

**Two stores.** History is large and can be fetched again; tentative writes are small and cannot. In one store, any
damaged table would put both in doubt. Apart, a damaged history is renamed and refetched. The price is a second sync,
and an order: a write leaves `writes` only after the block that commits it is durable in `history`. The commit group's
log shares the history's batches, so a snapshot never names a commit that the disk lacks.

**Rows and zstd** are the encoding on disk. Columns are smaller but slower to read, so only far links use them: see
[bytes-on-the-link.md](bytes-on-the-link.md).

## Three things that Pebble does not do for us

**It can open a damaged store without a word.** We chose the newest format because it tells a corrupt log from a torn
one, and expected that to be enough. It looks for proof only in later 32 KiB blocks of the log, so damage to the latest
writes passes as torn. It treats a bad record in its manifest the same way. Checksums on values cannot help, because the
values are simply absent. We damage every file of both stores in 1,074 ways (removed, cut short, single bits):

| check | stores that opened with wrong contents |
|-|-|
| Pebble's, and our checksums | at least 61: acknowledged flushes were missing, from the end or from the middle |
| and a witness: the last batch's number, in a file beside the store | at least 1: an older state of the tables under a newer log |
| and a tally: every batch adds 1 to a counter, which must equal that number | none |

The first two rows say "at least" because the test stops at a store that matches no flush at all. The witness is written
after each sync and is not synced itself, so it costs one small write and can never run ahead.

**It does not return write errors.** It panics, or calls a `Fatalf` that must not return, or retries for ever. We first
caught the panics and blocked the goroutine in `Fatalf`. The test with failing syncs broke that at once: when closing a
log fails, Pebble's panic unlocks an unlocked mutex, which no program can recover from. Now Pebble never learns of a
failed write. Our file system wrapper blocks the goroutine that met it, and every caller gets the error. The process then
has to exit, since that store cannot be closed.

**It is never quite idle.** Its compaction scheduler ticks ten times a second in each store, which would be 12,000
wake-ups a second with 600 replicas on a machine. We run one compaction at a time, so we use the scheduler without the
tick, although Pebble offers that one for tests. Look at it again when upgrading.

## What still cannot be detected

- A power cut leaves the witness behind, *and* the end of the log is damaged before the next start. The store then opens
  at an earlier flush. A test shows this. Syncing the witness would close the gap, at two syncs an acknowledgement.
- A disk that lies about syncing, or a whole folder put back from a backup. Both look like an honest older state. The
  protocol, not the store, makes that safe for everybody else.
- Damage to an old log block is found only when it is read or compacted. Tentative writes and ranges are all checked at every start,
  but for the ranges that a voter's [snapshot](voter-restart.md) covers.

A folder copied while its replica runs may be refused, because the witness can be newer than the copied log.

## Measured

One run each, on a busy 32-core machine. The entries were synthetic, with bodies of about 30 bytes, shorter than real ones.

| | |
|-|-|
| 2 million commits in synced blocks of 300, keeping 100,000 bodies, on two cores | 7.0 s of CPU, about 1 ms a flush |
| the folder after that | 43 MB on disk, of which 35 MB are ranges; 5 MB of heap |
| bytes written on the way, compactions included | 400 MB |
| idle | 0.1 ms of CPU in 5 s |
| opening that folder / and decoding all of it | 33 ms / 470 ms |
| checking, opening and loading 200,000 segments of one write (`BenchmarkOpenLongTail`) | 490 ms |

At ten flushes a second the store alone takes half of a laptop's 0.02 cores, so the rate of flushes is the thing to watch.

## 600 replicas on one disk

The first run at size `full` crawled at 4,000 writes a second while the machine wrote 1 GB/s. Each table
that Pebble flushed spanned the whole log, from the deletion at its start to the newest block, so every
compaction rewrote all 200,000 kept writes. For 1.2 million commits, which are 103 MB of blocks and ranges
and so at least 206 MB with the write-ahead log:

| | MB written | MB on disk |
|-|-|-|
| as it was | 719 | 48 |
| tables split every 65,536 commits, so that they don't overlap | 281 | 102 |
| values in blob files, rewritten at 20% garbage | 223 | 63 |
| both | 204 | 101 |
| blob files at 5% garbage, and a single level | 229 | 50 |
| **split tables, compacted at once into a single level** | 242 | 47 |

Splitting alone doubled the disk, because deletions sat in tables of their own that nothing hurried to compact.
So we chose blob files, and the bit-flip test at once crashed the process: Pebble 2.1.7 panics when it meets a
damaged blob file while rewriting it. We went back to splitting, and made it compact eagerly (ac37431).
