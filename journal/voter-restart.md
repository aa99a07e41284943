# A voter starts from a snapshot

**Decision.** A replica saves its state now and then as a *checkpoint*, and starts from that instead of applying its whole history. The checkpoint is only a cache.
This entry calls it a snapshot.

**Figure.** With 2 million reservations, a killed voter served reads again 0.4 s after it opened its port. Without a checkpoint, one on a saturated machine took 8.2 s at 2.7 million commits.

**We would undo** it if applying the whole history became quick enough, whatever its length.

**What is gone.** Only voters had a checkpoint at first, and now [every replica does](memory-follows-live-bookings.md). Commit 3a356a2 is the last that has the old arrangement.

## The problem

We [chose to keep no checkpoint](catching-up.md): the state is the fold of the history, and a start replays
all of it. That is simple, and costs about a second for each million commits on a quiet machine. The long
[torture runs](fault-runs.md) showed what it costs a voter. On a saturated VM the median time from a voter's
start to its first read grew from 1.8 s at 0.6 million commits to 8.2 s at 2.7 million. Torture hits some voter
about every 5 s, so from there on two voters were seldom up together, commits nearly stopped, and backlogs of a
million writes then took longer than P7's minute to settle. Our first guess had been the primary's speed. A faster
primary only moved the point at which it happened.

**Options.**

1. Replay faster. Applying in bulk had already halved it ([laptop cost](laptop-cost.md)), and it still grows with history.
2. Let a voter vote and append before it has a state. Somebody still has to load before anything commits, which after
   a power cut in all offices is everybody. Not built.
3. Save the state's memory now and then.

**The choice** is 3 (d675a28), for voters only: a laptop's 100 MB of disk has no room for it. At the end of a range, every 131,072
commits or a sixteenth of the history, the state is forked and written to one file outside the lock. It is a cache. It
counts only if its checksum holds and its digest is the history's at that commit; otherwise the start is the slow one.
The simulation lets snapshots outlive wipes and restores, so that both cases come up.

With 2 million reservations the file is 61 MB, and a killed voter served reads again 0.4 s after it opened its port (one run, on a busy machine).

**The cost** is the file, a second copy of what changes while it is written, and that a voter no longer reads its old ranges at
each start, so it finds damage there only when somebody asks for them.

## The first version stalled the voters

With snapshots, `bench ceiling` fell from 45,000 writes a second to 10,500: some steps had a p99 of 300 to 400 ms. We blamed the disk, and synced the
file in pieces (df7a824), which changed nothing. Leaving out one step at a time showed that forking cost little, and that *encoding* was enough, with no write at all.
It filled one buffer of 70 MB, and the likely reason is that the runtime can't pause a goroutine that is clearing or copying such a block, while the allocation
itself starts a collection that needs all of them paused. The snapshot is now streamed in pieces of 512 KB (6308424), and the ceiling is 48,000.
