# Long notes stranded a voter behind a camp

**Found by** the review of the code at 28fc2a94.

**How it showed.** After thousands of writes with long notes, a voter that was reached only through a camp got no more commits, and the camp lost its link every 5 s.

**Cause.** A segment with its requests was 10 MB, and the message that carries it had the limit of control messages, 4 MiB.

**Fix.** It has the limit of a voter's commits. A block can't be cut short of its seal, so the sender has no smaller message to make.

**Test.** `TestFetchedMayHaveTheLongestRequests`.
