# Salvaging tentative writes

**Decision.** A damaged store of writes is carved: `internal/store/carve.go` searches the bytes of its logs and tables for records whose own checksum holds, and the writes among those go into a new store. The notes come from a plain copy beside it. We would undo this if Pebble gained a repair of its own. An upgrade of Pebble's format must bring the carver along; its tests fail otherwise.

One flipped bit used to cost a dark camp all 2,000 of its bookings.

## Options

| option | why not |
|-|-|
| Pebble's readers, file by file | By their source: a table needs its footer and index, a log stops at its first bad chunk, and a block's decoder follows offsets through unsafe pointers. Not built. |
| A second log of our own | We thought that it must double each sync. It need not, and was [added later](second-copy-of-waiting-writes.md). |
| Carving | Chosen. It ties some 200 lines to two of Pebble's formats. |

## What follows from it

- **Deletions of writes are ignored,** since they have no checksum. A write that comes back is dropped again, as after a crash.
- **Papers are stored twice,** on either side of the pieces, and written again whenever their uses have doubled. One bad record would otherwise cost all of an author's writes. Release 0.3.0 ignores the second copy. Papers that it wrote have none.
- **The count is a lower bound.** Gaps in a stream show what is missing, and the mark shows the end of the last stream. The end of any other can't be known.
- **The alarm ends when the old store is deleted.** That needs no new command, and outlasts restarts.
- **A voter's votes are in its history,** so a salvage takes none. It counts as an old folder if its marked write is gone.

## The notes

The store also has a replica's notes: revocations, the roster, disputes, and what covers rely on. Unlike writes they change, so a salvage must find the last value of each, and only that.

At first they were carved too, and the record with Pebble's highest sequence number won. That was wrong. A compaction to the bottom level sets those numbers to zero and drops deletions, while an old value behind the end of a reused log keeps its number.
After 52,000 writes and a damaged manifest, one note had an old value and a dropped one was back. The test had written too little to reuse a log.

| option | |
|-|-|
| Order the carved records better, by the batch numbers in the logs and the tally in the tables | It mends that case. But if the damage hits a note's last record, the one before it wins, and nothing shows that. No reading of one damaged copy can be sound. |
| A list of the live notes' checksums in each batch | It gives no old note, but loses each one that the damage hits, and the list can be hit too. |
| Keep the notes only in a file | Some must be atomic with the writes, and release 0.3.1 would find none after a rollback. |
| Rewrite a whole copy at each change | A returning camp saves megabytes of receipts as notes, a message at a time. |
| **Append each change to a copy** | Built, as `writes/NOTES`. The carver no longer reads batches, deletions or sequence numbers. |

The store stays the truth, and only a salvage reads the copy. A flush that changes a note costs one more sync. One that has only writes costs nothing more. The copy starts anew at the first flush after each start, and when it has doubled.

The witness names the last batch that the copy must have. So a copy that is cut short or damaged is noticed, and so is a rollback: release 0.3.1 moves the witness's first record on, and leaves the second behind.
The salvage then takes no notes at all, as if the whole store had been deleted, and its log says so. That takes damage to two files, or damage that is found at the very first start after an upgrade.

## What it still costs

This matters only if [the second copy](second-copy-of-waiting-writes.md) is damaged too. In a table its key lies in the header of a block of about 4 KiB, so damage there takes the whole block, unless it is [a single bit](bugs/one-bit-cost-a-whole-block.md).
