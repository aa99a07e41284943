# Paging the tail

**Decision.** From 8,192 waiting writes on, a camp server or a laptop keeps their bodies, proofs, tentative results and commits in scratch files, in pages (`bayou/pages.go`, `store/scratch.go`).
A page that has been read stays until the next garbage collection, and the collector also says when a file can go. A large heap gets 128 MB of room between collections, or 15%.

**Figure.** A waiting write takes 305 bytes of live heap where it took 820, and a receipt 73 where it took 383. The files take 315 bytes a write, and 410 on the bad-day mix.
**The aim of 120 MB is missed.** A laptop with 200,000 waiting writes has [165 MB resident](#a-second-pass), and peaked at 285 to 395 MB while it returned behind a million commits. With 2 million it has 700 to 800 MB and peaks at 850, within the aim of 1,000.

**We would undo it** if laptops' disks were tighter than their memory, or if reading a page that the system has evicted held the lock for too long. We have not timed a cold disk.

## The problem

A laptop took 235 MB with 200,000 waiting writes, and 1,880 MB with 2 million. The aims were 120 and 1,000. Each collection also marked three objects for each write, and as many for each receipt.

## Measurements

One process loads a returning laptop's folder with 202,000 writes, replays them, and takes all their receipts. These are MB of live heap, without the receipts' own text.

| default traffic (bad day) | before | compact steps, and an overlay that forgets how to undo | and pages |
|-|-|-|-|
| the tail and its index | 88 (103) | 93 (108) | 27 (28) |
| the view | 78 (76) | 51 (57) | 34 (36) |
| all receipts on top | 77 (93) | 19 (38) | 15 (31) |

The tail and the view are 85,000 objects in place of 700,000. Loading and indexing took 0.21 to 0.27 s, against 0.22 to 0.24. Paging changed the time of a replay by less than the noise of a busy machine: 1.1 to 1.6 s with it, and 1.3 to 1.9 without.

What remains for a write is 88 bytes of order and flags, 53 for its row, 22 in the index of ids, 17 in the log of changes, and its slots and notices.

## Options

| | |
|-|-|
| Compress the pages, and keep them in memory | Only reckoned, at 390 to 450 bytes a write. A signature and a hash are 96 bytes that don't compress. |
| Read the writes back from the tail's own store | Not built. That store forgets a write once its commit is saved, while a pinned view still shows it. It has no results either. |
| No object for a write at all, only numbers into arrays | Not built. We reckoned 65 bytes less, for a rewrite of everything that orders writes. |
| The shelf of the tables | It never gives space back. A scratch is a row of such shelves, so it has their checksums and their patience with a full disk. |

A result or an id is now compared by a 64-bit sum with a secret seed, so that a receipt needs no page. A start reads the saved writes piece by piece, or its peak would be the whole backlog.

Voters don't page, since their tails only pass through. A disk that is near its reserve isn't used either, and the pages then stay in memory.

## A second pass

`bench memory --history 200000 --backlog 200000 --quick` samples a laptop that goes on taking writes. These are single runs.

| | gain by itself |
|-|-|
| An overlay copies the ids that it keeps (42edc20a). Each had kept the whole message that brought its write. | 14 MB of live heap |
| The index for urgent writes has keys of 8 bytes in place of 16, in the same commit. | 6 MB |
| A large heap gathers only a second's garbage (ff6285d1). | Not measured alone. With the two above, 193 MB resident became 165, and 187 after a restart became 174. The collector's time in a return seemed to double, so a flood of commits is exempt, and gets at least 48 MB of room. We did not time that. |

Of those 165 MB, 45 are the program's own file. We reckon that smaller entries for the order, the ids and the log of changes would save 8 more, which does not reach the aim.

With 2 million plain books the peak came in the return, at 1,145 MB in two runs. One receipt puts all its stream's earlier commits on top of the old view, and a heap profile at 800,000 showed their pages.

| | a laptop's peak, MB | |
|-|-|-|
| Leave a long stretch of commits to a rebase, once that is cheaper (18988431) | 530 to 401 at 800,000 | At 2 million it gained nothing, and is the second of those runs. So the smaller one may have been luck. |
| Put at most 262,144 results on top of one view unasked (81f671c0) | 847 at 2 million | The slowest read fell from 880 ms to 123. Beyond that number, lists show results as tentative until the next rebase. |

After a restart with 2 million, a laptop served no reads for 23 to 26 s on a crowded machine. [That has since been shortened](restart-with-a-backlog.md).
