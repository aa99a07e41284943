# A second copy of the waiting writes

**Decision.** Every flush of tentative writes also appends them to plain files, `data/writes/*.spare`, and a salvage reads both copies. So damage in one place loses nothing. The copy is not synced with the flush, and costs an acknowledgement nothing that we could measure. We would undo it if the store itself kept two copies.

Before, one bad sector lost 9 to 31 single bookings of a dark camp, and one flipped bit lost an import of 4,000. [The salvage's entry](salvage.md) had refused a second log because it would double each sync. That was the wrong guess: the copy need not be durable at the moment of the acknowledgement, since it only has to be there when the other one goes bad.

## How it works

- The store stays the truth. At a start the replica compares the two, and whatever has no copy gets one from the store. That one rule covers an upgrade, a rollback and a new upgrade, a power cut, a full disk and a failed write.
- Once a second the files that have live records are synced, and renamed so that the name says how many bytes are durable. A fault in those bytes is damage, and starts a salvage with its alarm. A fault beyond them may be a power cut's, and is mended in silence.
- A file is deleted when its writes have left the store. One that is under a quarter live is rewritten, so a write that never commits pins no megabyte. The copy is thus at most four times the backlog, and a megabyte for each stream that is part way through a file.
- Copies that are made up later leave the reserve alone. A backup has no copy, and a restore makes one.
- Release 0.4.0 ignores the files. They stay behind after a rollback until the next upgrade deletes them. A salvage at that very start would bring committed writes back from them, which are dropped again as after a crash.

## Options

| option | why not |
|-|-|
| Sync both copies for each acknowledgement | It doubles the sync, to guard against damage and a power cut within the same second or two. Not built. |
| Parity over the store's files | Pebble rewrites those as it likes. Not built. |
| One file, written anew at each start, like `NOTES` | Each start would write and sync the whole backlog, also on a low disk. Not built. |
| Append only, and look for dead files as new ones begin | The first trial, of 97 lines. Writes from before the upgrade never got a copy, damage to the copy went unnoticed, and dead files stayed until new writes came. |
| The durable length in a file's header | A zeroed first sector would look like a file that was never synced. Not built. |

## The size of a record

A record was all the writes of one stream in one flush, up to 4,096. Now it ends at the last signature within 3 KiB. A batch has a signature every 256 writes, and a write is of no use to a peer without it, so that is the least that a record of a batch can be.

The same 3 KiB at a voter was a mistake, since records under 4 KiB are not compressed. `BenchmarkFlush` saves 4,000 writes without proofs at a time, 500 times, in two rounds:

| a record's size | a flush | processor time |
|-|-|-|
| 1 MiB, with no second copy | 6.9, 6.9 ms | 3.9, 4.2 s |
| 3 KiB | 16.0, 14.8 ms | 15.5, 14.6 s |
| **16 KiB** | 6.3, 7.1 ms | 3.9, 4.5 s |
| 48 KiB | 9.0, 9.1 ms | 4.8, 4.7 s |

## What it costs

The machine was busy with other work, at a load of 35 to 60 on 32 cores, so small differences mean nothing.

| | without | with |
|-|-|-|
| A flush of one write, in three rounds | 0.62, 1.32, 0.95 ms | 0.83, 0.98, 0.88 ms |
| Opening a folder with 200,000 records of one write | 0.7 s | 1.7 s |
| A return of 40,000 writes (`settle --size smoke --link lan --missed 0`), in three rounds | 6.0, 4.4, 2.3 s | 5.9, 3.1, 2.3 s |
| The slowest 1% of acknowledgements at the returning camp | 333, 84, 72 ms | 320, 85, 44 ms |
| The primary's processor time in that return | 5.6, 5.1, 3.2 s | 5.1, 4.5, 3.1 s |
| The other two voters' | 4.5, 4.1, 3.3 s | 5.9, 2.7, 4.6 s |
| The returning server's | 3.3, 2.4, 1.7 s | 4.6, 2.1, 2.1 s |

The start is slower because it reads the copy twice and the store once more. A return at full size was not timed.

A single booking takes 250 more bytes of disk while it waits. A salvage needs three times the size of the writes free, in place of twice.
