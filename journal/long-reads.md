# A long list is read from a snapshot, in slices

**Decision.** Every read is first tried on the live view, under the lock. The lists count their work as they go. One that passes about 3 ms is abandoned, and read again from a snapshot of its view, letting go of the lock after each millisecond. Two such reads run at a time, and the rest wait for them.

**Figure.** Among 2 million bookings, beside 16 readers of everybody's changes, the slowest write took 45 to 60 ms. It had taken 1,431 to 1,783 ms.

| three runs each, in turns, on 32 quiet cores | 18cd0913 | be4f118a |
|-|-|-|
| A write's mean wait for its commit, with no reader | 6 to 10 ms | 5 to 7 ms |
| Beside one reader: mean; slowest | 43 to 52; 129 to 191 | 15 to 18; 37 to 48 |
| Beside 16 | 1,246 to 1,713; 1,431 to 1,783 | 25 to 31; 45 to 60 |
| Lists a second, for those 16 together | 18 to 22 | **8 to 10** |

The command is `go test ./internal/api -run xxx -bench DispatchLists`. So the readers pay: they get half as many lists. They now share the lock with 40 times as many writes, and we did not find out how much of the loss is due to that, and how much to the dropped sort below.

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

## The doubles

The [list of doubles](../spec/requests.md#doubles) groups the bookings that have time to come by owner and number. **We guessed that it would need no index,** since a scan now holds nobody up. But the scan took a page of unfilled requests from 13 to 16 ms to 263 to 338 ms, among 2 million bookings that were all still to come.

We then timed the remaining case: with 200,000 bookings that all have numbers and are all to come, a page takes 175 to 200 ms, against 0.3 ms in 0.3.1. That is a known issue.

For the rest, the index has one more part, the keys that have ever had a number. It is begun when somebody first asks for everybody's requests, and costs a commit nothing unless that has a number. An index of the doubles themselves would be quicker where all bookings have numbers. But a book's id can be another booking's number, and can come second, so every book would have to look itself up there.
