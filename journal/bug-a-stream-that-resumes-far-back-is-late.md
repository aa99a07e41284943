# A stream that resumed far back told of a result 13 s late

late-1. **Open.** [A fault run](fault-runs.md#the-run-of-30-minutes-after-the-fixes) on an overloaded machine broke P9 47 times. A camp served reads again after minutes, and its clients resumed their streams some 900,000 commits back.
A read by id gave a final result at once, but the stream took up to 13.5 s to reach it.

A stream gives its client's commits in order, and the log has no index by client. So `Node.Commits` decodes everybody's, 65,536 in a step, and each step waits for the replica's lock several times.
Receipts don't help, since they are only for results that are ahead of the replica's log.

Starvation made most of that delay: one stream at an otherwise idle voter passed a million simple bookings in 0.16 s. But the work grows with the log, and P9 allows 5 s wherever a stream resumes.
At that speed 5 s are about 30 million commits, or three hours at 3,000 writes a second. That is an estimate; we have not run it.

`api.TestStreamThatResumesFarBackFindsItsOwnCommitAtOnce` shows it by counting steps. Larger steps would satisfy it and mend nothing.

No fix has been tried, for lack of time. It would take an index of commits by client, or a summary of each segment's clients, so that a stream can pass over the rest.
