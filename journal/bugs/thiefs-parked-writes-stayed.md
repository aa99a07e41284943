# A revoked thief's parked writes stayed in memory for good

security-11. Only voters dropped the writes that had been set aside. Laptops and camp servers kept them on disk and in memory, also after the thief's revocation, and gigabytes were cheap to send.

Any replica now drops a stream that is set aside once its origin's revocation is final. It drops all such streams of others when they take more than 16 MiB, as a voter always does; an honest origin still has its writes, and sends them with the one that was missing.
A parked write no longer goes into the folder's mark. The store's deletion of many pieces overflowed at the highest `Seq`, and so did nothing; that is mended too.
`TestARevokedThiefsParkedWritesAreDropped` and `TestWritesThatAreSetAsideHaveACeiling` show it. It cost nothing.

A ceiling on writes that are parked but not yet set aside was rejected. Honest ones can be a whole backlog, to refuse one would let later writes pass it, and to end the link would let a thief part honest replicas.
Until the primary is in reach they are a flood like any other.
