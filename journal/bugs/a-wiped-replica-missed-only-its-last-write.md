# A wiped replica missed only its last write

**Found by** a tester (a model) of the core, at release 0.4.0. In a short spell of link an urgent booking passed a camp's backlog. The server then lost its disk, started empty, and noticed no loss. Its next backup replaced the only copies of the backlog. Another camp's carried file did the same.

**Cause.** The mark named only the last write that had been synced. That was the express copy or the other camp's write, and had committed.

**Fix.** The mark also names the last write of up to 64 other streams that are waiting. They follow the old record under a checksum of the whole. So 0.4.0 still reads the mark, and what it leaves behind when it overwrites one is ignored.

**What was weighed.** One more name, for the replica's own last ordinary write, would miss the backlog of a laptop that is gone. A list without a bound could not be overwritten in place on a full disk.

**Cost.** The mark takes 1,088 bytes in place of 60.

**Tests.** `replica.TestAWipedReplicaMissesTheWritesOfEveryStream` and `node.TestAMarksEarlierWritesDoNotOutlastARollback`.
