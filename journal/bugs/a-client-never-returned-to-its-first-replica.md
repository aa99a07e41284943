# A client never returned to its first replica

**Found by** the review of the clients after 0.3.0. After one restart of its first replica, a client stayed at the second for good, even once that was cut off.

**Cause.** Only a failure moved the place at which calls start, and a cut-off replica doesn't fail.

**Fix.** In all three libraries, a call or a stream that has used another replica has the first asked for a read within the session, at most every 30 s. If that is served, no call is under way and the session is unchanged, calls start there again, and streams resume there.

**Not chosen.** To send the next call to the first replica after a while. If that is still silent, the call loses 15 s, and a write becomes a declared retry, which gets no cover. To ask only for its status would return to a replica that is behind the session.

**What failed.** The first fix looked as a call began, with the session from before it. The client then returned to a cut-off camp that lacked that call's write, and after one more write there no replica served its reads. A review found that within the hour.

**Cost.** A client that is never idle for a round trip doesn't return. A session whose writes are only at the cut-off replica stays there until they have crossed. A first replica that serves reads and hangs on writes costs a write 15 s after each return.

**Test.** `TestAClientReturnsToItsFirstReplicaOnceThatIsBack`, `TestAClientReturnsToNoReplicaThatLacksItsLatestWrite`, `TestAStreamReturnsToTheFirstReplicaAndResumesThere`, and their twins in Python and TypeScript.
