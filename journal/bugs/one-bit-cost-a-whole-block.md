# One flipped bit cost a whole block of waiting writes

**Found by** the review of the salvage. A bit in the header of a table's block lost every write in the block.

**Cause.** The records' keys and bounds lie in that header, and a record's checksum covers its key.

**Fix.** The block's own CRC says which bit has flipped, so the salvage flips it back in a copy. That also saves a write whose own record was hit. The index may be damaged too, so every zero byte is tried as the block's end. A wrong guess yields only records that fail their checksums.

**Cost.** A salvage builds a map of half a million entries for each table.

**Still open.** Two bits in one block, a block of over 64 KiB, and a bit in the write-ahead log are not put right.

**Test.** `store.TestOneFlippedBitInATableLosesNoWrite`. Without the fix, 27 of its 40 bits lose writes.
