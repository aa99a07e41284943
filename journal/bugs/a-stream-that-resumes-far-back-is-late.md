# A stream that resumed far back told of a result 13 s late

late-1. [A fault run](../fault-runs.md#the-run-of-30-minutes-after-the-fixes) on an overloaded machine broke P9 47 times. A camp served reads again after minutes, and its clients resumed their streams some 900,000 commits back.
A read by id gave a final result at once, but the stream took up to 13.5 s to reach it.

A stream gives its client's commits in order, and the log had no index by client. So `Node.Commits` decoded everybody's, 65,536 in a step, and each step waited for the replica's lock several times.
Starvation made most of that delay, but the work grew with the log on any machine.

Each segment now has a Bloom filter of how its ids start (`store/summary.go`), and a stream reads only the segments that may have its prefix. It picks commits by that prefix alone, so duplicates, notices and owners need no care of their own.
The summaries are stored, since a start from a checkpoint doesn't read the older segments, and streams resume just then. A segment without one is read, so none can be missed that way.
A start makes those of the segments that it replays, which are all after an upgrade or a restore. A restore takes none from the backup, since no seal covers them. The state's table of ids could not serve: it has no duplicates, and can't be searched by prefix.

`api.TestStreamThatResumesFarBackFindsItsOwnCommitAtOnce` and `store.TestASearchPassesOverTheSegmentsOfOthers` fail without the summaries. `store.TestASearchFindsWhatAPlainScanDoes` compares with a plain scan across restarts, archives and lost summaries.
The fault run has not been repeated at that load.
A second person compared five streams with what had been written, by hand, after a rollback to the real 0.1.0, kills, and a restore by each release. None missed a commit, and 0.1.0 audited and backed up that folder.
A restore by 0.1.0 keeps a backup's summaries, which is one more reason to [restore none from a machine that you don't trust](../../docs/security.md).

We measured the store alone, once, on a busy machine, with 30 million commits and a client that had none of them:

| other clients | reading every segment | with summaries | bytes a commit: segments, summaries |
|-|-|-|-|
| 50 | 8.4 s | 0.08 s | 9.0 and 0.3 |
| 70,000, evenly mixed | 11.0 s | 0.6 s | 13.3 and 4.1 |

That disk is the cost, with up to 0.4 µs a commit under the replica's lock. The history has a new kind of key, which release 0.1.0 ignores, so the folder's format keeps its number.

The work still grows with the log, at a twentieth of the rate or less, and with the segments that have a commit of the client's own. A prefix that doesn't end with a colon is told from others only by its first 12 bytes, and no further than a dot.
Summaries of old segments reach the disk 256 to a flush. If a replica stops before then, the first stream that goes so far back reads those segments, and makes them again.
