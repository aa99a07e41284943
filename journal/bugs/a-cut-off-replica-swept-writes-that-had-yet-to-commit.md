# A cut-off replica swept writes that had yet to commit

**Found by** the simulation with `--offices`, before any release had the fault: seed 1 at commit e5d6ed44, and seed 20002 at f6e092d8. A write committed before one that its origin held.

**Cause.** It came with [the primary's copies](../the-primary-copies-parked-writes.md). Until then a sweep of parked writes needed a new beacon. The new sweep only waited for the commits that the replica had heard of, and a replica that is cut off hears of none.
In both seeds a voter of a cut-off office took writes from a camp that had more commits. A voter takes no commits from a camp, so it parked them. Two seconds later it dropped those at the start of a stream that were owed no result.

- In seed 1 those were three express copies. The ordinary writes that had followed them reached the primary without them.
- In seed 20002 it was write 25 of a run from 25 to 45. The primary then saw a gap that no damage and no thief had made, and the 20 writes behind it could not commit in their own stream.

**Wrong guesses.** We first took seed 1 for a fault of the judge, and excused an express copy whose write had committed. That hid the smaller of the two effects, and is reverted. We also suspected a voter that passed on 125 of 174 writes, but it was the missing one of a later message that mattered. The trace names only the first and last write of a message. Printing each stream's span showed 25 to 45 going in, and 26 to 45 coming out.

**Fix.** A stream is swept only once its gap is known to be no commit. Either a primary has committed a copy from that stream, or the replica is in touch and has reached a new beacon, both when it marks the write and when it drops it.
Being in touch is not enough, since a dead link takes up to 8 s to show. Beacons alone would leave a salvaged backlog for ever at a camp that gets its commits in files.

**Cost.** Behind a real gap, a stream of which the primary has copied nothing now stays for two beacons, or about 16 s, and for as long as the replica is cut off. Such a stream has only retries, express copies or a keeper's writes. Meanwhile they count as waiting, and the replica gives no cover.

**Tests.** `replica.TestAReplicaThatMayLackCommitsDropsNoParkedWrite` fails without the fix. `replica.TestBeaconsShowThatAGapIsNoCommit` and `replica.TestACopyShowsThatAGapIsNoCommit` show that such writes still go. With the fix applied to the two commits and no excuse in the judge, both seeds pass, and the voter sends the writes that it had dropped.
