# A long list is read from a snapshot, in slices

**Decision.** Every read is first tried on the live view, under the lock. The lists count their work as they go. One that passes about 3 ms is abandoned, and read again from a snapshot of its view, letting go of the lock after each millisecond. Two such reads run at a time, and the rest wait for them.

**Figure.** Not timed yet.

**We would undo it** if the state became cheap to share between threads. A long read would then need no lock at all.

## The problem

The [index of labels](lists.md) made a crew's lists short, but everybody's changes must still be counted one by one. A stress test found that sixteen readers of that list held one write for 10 s, and that at 10 million commits one such list held the lock for over a second. No thief is needed for that: every dispatcher's page counts those changes.

That list was only the worst of a kind. The first list after a start built its index in one scan. A list of bookings can fall back to reading every record. The unfilled requests had a bound of their own, of 150 ms a turn, and put their page together from several states.

## Options

| | |
|-|-|
| Keep the counts up to date as commits are applied | It mends one list, and puts the cost on every commit at every replica. An outage changes the counts without touching a booking. |
| Read the live view in slices | No copy is needed. But a change that commits behind the reader is missing from a list whose session token covers that commit. That is a wrong answer. |
| Read a detached copy outside the lock | The best for writers. But the tables share their dictionaries of ids and labels with their forks, and even a read uses their scratch space. A detached copy clones those, and has no index, so each read would start with a scan. |
| Snapshot every read | A fork is cheap to make, but each commit after it copies the 16 KiB slab and the calendar that it touches. With 2,000 open pages, every commit would. |
| **Try first, and snapshot only what is long** | A short read costs what it did. A long one wastes 3 ms. |

A read is abandoned by a panic that one function recovers, and paused by a coroutine (`iter.Pull`). So the lists kept their plain loops, and only gained calls that report work. The price is that a function which is given to `Node.Read` may be called twice.

## What a snapshot costs

It copies the tables' page directory, which has 12 bytes for 32 ids, and all of an overlay, since an overlay changes its rows in place. Both grow with the data, but at the speed of copying memory. An office's overlay is nearly empty. We did not time the copy for a camp with a long backlog.

## Traps

- **The index is built on the snapshot, but the live tables must learn that it is complete,** or every later list would be long. That holds only for those parts of the index that had been begun before the snapshot, since only they have heard of the changes after it.
- **An undo removes the last resource or revocation in place,** and assumes that nobody has forked since. So a snapshot of an overlay copies those two outright.
- **The index's sets of keys are shared, and grow in the middle.** A list that paused while it walked one would have met a key twice. It now walks a copy.
- **Ties were unbounded.** A page keeps all items that share its last rank until their ids are compared, and any number of losers can have one start. They are now cut whenever 1,024 have gathered.

The list of changes used to sort the stranded claims by key before it read their records. [That had gained nothing](lists.md#changes), and a sort can't pause, so it is gone.

## Doubles need no index

The [list of doubles](../spec/requests.md#doubles) groups the bookings that have time to come by owner and number. Its first sketch read every booking under the lock, and we had planned an index for it. But every replica would keep that up at each commit, and only dispatchers ask. With long reads a scan holds nobody up, so it scans, and skips even that if no booking has ever had a number.
