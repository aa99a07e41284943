# A session was refused for good after 200 restarts of its camp's server

**Found by** the review of the known limits at 28fc2a94 (K33).

**Cause.** Each start of a replica has a stream, and a token named every stream with a waiting write. Once those didn't fit, no replica could be known to have the session's writes.

**Fix.** A write travels and commits behind all that its replica held. So beyond 32 streams, a new write stands for the session's oldest ones that its replica has. The write needs no new field for that.

**Not chosen.** One stream across starts would give two writes one name after a snapshot is put back. Dropping all held names at once would let a reset, after the loss of that one laptop, give up writes that others still have.

**What is left.** A session still overflows if 200 replicas take its writes while cut off from each other.

**Test.** `replica.TestASessionOutlastsAnyNumberOfRestarts`.
