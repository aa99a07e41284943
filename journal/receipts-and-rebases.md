# A flood of receipts sets off no rebase

**Decision.** While receipts go on top of a view, the newest few tentative writes are kept above them. A receipt counts for a 32nd of its work against the limit on rollbacks.
New writes don't wait for the receipts that are due, and a reader who lacks only those asks for no rebase. Applying commits got several small savings too.

**Figure.** In a return of size `small` on an overloaded machine, 6 of 1,013 reads were refused, where it had been 133 of 625. The worst replica of the camp took 1.9 steps for each write, where it had taken 3.1.
The first rebase began after 42 s of a 53 s return, where it had begun after 4 s of 33. A flood of commits takes about a fifth less time to apply.
**None of this was timed on a quiet machine,** and on a busy one the return is still much slower than at 172bb3d7; see [what is left](#what-is-left).

**We would undo** the lifting of writes if a camp's neighbours heard each other within a slice of 2 ms. It adds a third to a half to the cost of receipts.

**What is gone.** The lifting of writes and the discount for receipts: [no rollback undoes a receipt now](a-return-without-a-rebase.md).

## The problem

With the new rules, `emberlab bench settle --size small` went from 12.4, 13.2 and 21.1 s to 19.2, 20.6 and 23.7 s on a quiet machine of 32 cores. The p99 of acknowledgements went from 160 to 520 ms, and some reads were refused.

All figures below are from a machine of 32 cores with a load of 30 to 260. So they are mostly counts and processor time, which itself is up to twice that of a quiet machine.
Profiles in slices of 2 s showed that the camp's replicas, and not the link or the primary, were the limit. A laptop spent 15.0 s under its one lock: 8.9 s on commits and 4.2 s on receipts, which is 21 µs for each.
`Rebase` showed in the third slice at the server and the laptop alike. [An earlier entry](end-of-a-return.md) had got rid of that very replay.

Reading the code gave three causes. Each has a test that fails without its fix, but we did not time them apart.

1. **A neighbour's write had to undo receipts.** It often belongs just before a replica's newest write, and thousands of receipts lay above that by then. They were redone, or if they came to more than 15 ms the write was left out as too far back.
   A session that had that write, as after a retry at the neighbour, could then read nowhere but there, and asked for a rebase.
2. **Any reader who had to wait asked for a rebase,** even if it lacked only receipts that were due. A rebase applies every receipt again and decides the rest of the backlog. It also moves one replica to a later commit, so that its clients force the same at the others.
3. **A write waited until no receipt was due,** for up to its patience of 500 ms. That matches the p99 of 520 ms.

## Options

| | |
|-|-|
| Execute a late write on top, out of its order | Not built. Replicas with the same writes would show different winners. |
| Always redo the last 128 writes after each slice of receipts | Not built. We reckoned 40% more work, also in a camp where nothing comes late. |
| Redo twice as many as the deepest rollback of receipts has undone, and 64 at most | Kept (`replay.lift`). It costs nothing until a write has come late. |
| Count receipts for less against the limit on rollbacks | Kept, for the writes that come later still. Half a second of receipts is far cheaper than a rebase. |
| Apply receipts only when a session needs them | Not built. A list must have a result as soon as a waiting client does. |

The simulation's clock stands still within a step, so all its receipts fit into one slice, and it never has a write pass one. We ran it with each receipt counted as 1.2 ms.
That found a fault in our first version. `Look` did nothing while `Work` had receipts in hand, so a write that was not last in the order was answered before the view had it. Its session's reads waited, so nobody was misled.
We first blamed the lifting of a view's only writes, and mending that changed nothing.

## Applying

We replayed the voter's log of that run in one process: 2,004,900 commits, a fork as a pinned view has, and then 1,281,820 commits under the clock. Builds ran side by side, and gave the same sum.

| | before | after |
|-|-|-|
| Processor seconds in `Commit`, in four pairs | 6.1, 6.6, 5.6, 6.5 | 5.1, 5.2, 3.6, 5.0 |
| Allocated | 1,490 MB | 945 MB |
| Live afterwards | 107 MB | 107 MB |

Each saving by itself, in seconds of one profile of 6.2 s:

| | before | after | |
|-|-|-|-|
| Packing a chunk again | 0.67 | 0.26 | An edit's status, source or number often fitted no column. Chunks that are being edited now leave room in those. Room for every status in every chunk cost a byte a row. |
| Reading the shelf | 0.47 | 0.15 | A write read one record several times, and `Prefetch` once more. |
| The order of a row | 0.77 | 0.55 | A resource that is often moved has over 32 entries, which were copied into new slices twice. |
| Reading the boards | 0.30 | 0.30 | Their pages are now fetched ahead, and scanned faster. That mostly moved the time, though `putNotice` fell from 0.71 to 0.42. |

These gained nothing that we could measure, and were dropped:

- Finding resources in a loop of its own took 5.4 and 4.2 s against 4.7 and 4.9.
- Keeping rows over 96 bytes out of their page allocated 110 MB less, in the same time.
- A table of recent bookings in the column coder that was 4 or 16 times as large gave 8.43 or 8.38 bytes a commit against 8.47, and coded 11 to 16% more slowly.

## What is left

One run each of `settle --size small --camps 2 --history 100000 --missed 500000 --backlog 120000 --rate 1000`, with all cores busy, took 8.1 s at 172bb3d7 and 14.4 s after these changes. An earlier run with the receipts mended alone took 12.6 s.

| a returning laptop, in processor seconds | 172bb3d7 | now |
|-|-|-|
| applying commits | 1.8 | 3.2 |
| receipts, and tentative writes | 1.2 | 1.9 |
| marking the heap | 0.6 | 1.0 |

- **A commit still costs over half as much again to apply.** Its row is longer, and most edits now keep an order. The profile is flat.
- **A camp that is short of processor time gets more receipts,** since its log stays over 6 s away for longer. There they were 118,000 against 34,000, and they slow it further.
- **The downlink is now as much the limit as the uplink.** 11.5 MB take 9.2 s at 10 Mbit/s, where 10.1 MB took 8.1 s. The uplink's 2.35 MB take 9.4 s.
- We didn't touch the deciding of writes, their repeated encoding when they are accepted, or the decoding of columns. The first two are not on the path of a return, and the last runs beside the lock.
