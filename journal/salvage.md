# Salvaging tentative writes

**Decision.** A damaged store of writes is carved: `internal/store/carve.go` searches the bytes of its logs and tables for records whose own checksum holds, and those go into a new store. We would undo this if Pebble gained a repair of its own. An upgrade of Pebble's format must bring the carver along; its tests fail otherwise.

One flipped bit used to cost a dark camp all 2,000 of its bookings.

## Options

| option | why not |
|-|-|
| Pebble's readers, file by file | By their source: a table needs its footer and index, a log stops at its first bad chunk, and a block's decoder follows offsets through unsafe pointers. Not built. |
| A second log of our own | It doubles each sync, and does nothing for folders that exist. Not built. |
| Carving | Chosen. It ties some 200 lines to two of Pebble's formats. |

## What follows from it

- **Deletions of writes are ignored,** since they have no checksum. A write that comes back is dropped again, as after a crash. Notes go by Pebble's sequence numbers, because an old log lies behind the end of a reused one.
- **Papers are stored twice,** on either side of the pieces, and written again whenever their uses have doubled. One bad record would otherwise cost all of an author's writes. Release 0.3.0 ignores the second copy. Papers that it wrote have none.
- **The count is a lower bound.** Gaps in a stream show what is missing, and the mark shows the end of the last stream. The end of any other can't be known.
- **The alarm ends when the old store is deleted.** That needs no new command, and outlasts restarts.
- **A voter's votes are in its history,** so a salvage takes none. It counts as an old folder if its marked write is gone.

## What it still costs

A record is all the writes of one stream that one sync saved. In a table its key lies in the header of a block of about 4 KiB, so damage there takes the whole block, unless it is [a single bit](bugs/one-bit-cost-a-whole-block.md).
