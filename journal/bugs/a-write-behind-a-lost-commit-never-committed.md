# A write behind a lost commit never committed

**Found by** the review of the known limits at 28fc2a94.

**How it showed.** A restore lost one commit that a voter's old machine had accepted. Every later write of that run, of any crew, stayed tentative there, though its alarm said that it hands them over.

**Cause.** A stream commits only in order. The successor parked the writes behind the gap, and later dropped them.

**Fix.** The old machine copies the lost commits and the waiting writes into a new stream; see [stranded writes](../stranded-writes.md).

**Test.** `TestWriteBehindALostCommitIsHandedOver`.
