# Paging the tail

**Decision.** From 8,192 waiting writes on, a camp server or a laptop keeps their bodies, proofs, tentative results and commits in scratch files, in pages (`bayou/pages.go`, `store/scratch.go`).
A page that has been read stays until the next garbage collection, and the collector also says when a file can go. A large heap gets 128 MB of room between collections, or 15%.

**Figure.** A waiting write takes 305 bytes of live heap where it took 820, and a receipt 73 where it took 383. The files take 315 bytes a write, and 410 on the bad-day mix.
**The aim of 120 MB is missed.** In one run, two laptops that had just taken 200,000 writes had 141 and 151 MB resident, and peaked at 200 MB during their return. We have not run 2 million.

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
