# Sound writes waited for ever behind a damaged one

**Found by** the review of the known limits at 28fc2a94.

**How it showed.** One bad record in a dark camp's store cost all its waiting bookings. Keeping the sound records would not have been enough: those after the bad one stayed parked.

**Cause.** A stream commits only in order, and only the lost record could fill the gap.

**Fix.** The replica that accepted them [sends them again](../stranded-writes.md).

**Test.** `TestWritesBehindADamagedOneCommitInOrder`, with the lost write's other holder gone, in reach and late; `TestOnlyItsOriginTransfersAWarrantToAnotherStream`.
