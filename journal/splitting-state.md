# Splitting `state`, and what could not be deleted

**Decision.** What replicas store and sign is in `schema`. Each data structure of the tables is a package of its own below `state`. The tables, the overlay and all that is written once for both stay one package, and so does `bayou`.
Precedents and receipts in the overlay stay too, since users would notice the loss of either.

**Figure.** `state` went from 18,338 lines in 108 files to 10,303 in 63. With its new packages it is 19,654 lines, so the split cost 1,300: 180 of code, and the rest imports and comments. Applying a commit takes the same time.

**We would undo** a move if a change of its structure kept needing changes in `state` as well.

## What moved

| package | lines | what it now hides |
|-|-|-|
| `schema` | 2,846 | The layouts of rows. `trust`, `peer` and `session` named the tables only for such values. |
| `schema/numbered` | 1,094 | The rows and the dictionary of the numbered log. |
| `schema/geo` | 180 | Fixed-point trigonometry. |
| `state/ledger` | 1,541 | Pages, chunks, annexes, the arena, and spilled batches. |
| `state/ids` | 694 | Pages of counters, and the index of loose ids. |
| `state/footprint` | 553 | Touches and their index. Lanes and precedents each used to build a footprint from the trace's fields. |
| `state/fleet` | 542 | The indexes by spelling and by position, and moves that are put off. |
| `state/calendar` | 411 | Leaves and packed claims. |
| `state/names`, `register`, `taken` | 291, 202, 202 | |
| `state/tape`, `idfilter`, `intern`, `spill`, `paging` | 151, 147, 144, 101, 97 | |
| `mem`, `mem/prefetch`, `expect` | 29, 126, 19 | |

The moves showed four things that were written twice, and each is now one: a request's kept word, a numbered slot, a vector, and the list of the parts of an entry. Two files of aliases for the link's coder went with them.

The private words changed as their files moved. A shelf is a *spill file*, a spool a `spill.List`, a sketch an `idfilter.Filter`, a glossary a *dictionary*, and a want a *shortage*. The files on disk are still `shelf-*`, and so is the word in the error that operators may have searched for.
*Claim* stays, since in these packages it only means a booking's slot in a calendar. *Mark* here only means the API's.

## What did not

- **Overlay, lists and snapshots,** which the review's layout had as packages. They are all methods of `view`, which still has 194 methods. That type is what lets each effect and each query be written once for the tables and the overlay.
  To part them would export `rows`, an interface of some twenty methods over keys, and the scratch space behind it. We named the files by job instead (`list_*`, `overlay_*`, `follow_*`, `request_*`).
- **The order of edits.** It would separate behind two methods that read and write a row by its id. But those ids are spelled in scratch space, and would escape through an interface on the path of most edits. We did not try it.
- **`bayou`** is 4,525 lines. Its view and its log call each other at every commit and receipt.
- **`trust` and `peer`** no longer import `state`, but they still reach it through the packages that they do import.
- Some round-trip tests of `numbered` stay in `state`, because they share their commits with the tests that apply them. `footprint`, `names`, `paging`, `register`, `spill` and `tape` have no tests of their own, and are tested through `state`, `booking` and `bayou` as before.

`ledger.Record`, `fleet.Member` and `numbered.Commit` have exported fields. They are the rows that those packages hand out, and a getter for each would have hidden nothing.

## How we know that nothing changed

The simulation's hash of every event and byte was compared for 18 seeds, ten of them mixed, before and after each of five groups of moves. All were the same. `BenchmarkDecide` gives the same hash of 200,000 results as at 7dbed3d3, with the same 5.874 allocations a write.

These ran side by side on a busy machine, three times each.

| | 7dbed3d3 | 016c4205 |
|-|-|-|
| `BenchmarkFollowNumbers/usual`, ns a commit | 1,377; 1,078; 1,016 | 1,353; 1,023; 1,032 |
| `BenchmarkDecide` without lanes, processor µs a write | 10.2; 12.0; 10.5 | 10.7; 11.4; 10.4 |
| The same with two lanes | 14.1; 13.3; 13.8 | 14.9; 14.5; 13.6 |
| `BenchmarkConnected/usual/flood`, percent of a core | 43; 41; 43 | 41; 39; 42 |

We had feared for inlining, and nothing shows. The lanes may have lost 4%, which is less than the spread of these runs.

## What we tried to delete

**Precedents.** The primary's lanes need footprints and drift, so only `bayou/precedents.go`, the redo log and their callers could go: about 300 lines of the review's 580.
We switched them off, and ran `BenchmarkConnected` three times beside the code as it stands.

| | percent of a core | p99 of a read, ms | commits are shown late by, ms |
|-|-|-|-|
| busy: with | 6.4; 5.0; 6.4 | 13; 5; 9 | 22; 2; 8 |
| without | 8.0; 9.0; 10.7 | 11; 12; 19 | 2; 6; 17 |
| flood: with | 38; 42; 47 | 16; 24; 49 | 44; 45; 70 |
| without | 54; 60; 64 | 30; 54; 91 | 65; 86; 126 |
| busy, bad day: with | 8.2; 8.7; 9.4 | 10; 11; 13 | 2; 5; 14 |
| without | 11.5; 12.5; 14.8 | 20; 21; 28 | 156; 156; 156 |
| flood, bad day: with | 57; 62; 86 | 99; 91; 1,286 | 139; 142; 1,465 |
| without | 56; 61; 88 | 110; 163; 1,860 | 152; 226; 1,921 |

A flood is what a camp that has stayed sees while the others return. Without precedents it loses a sixth of a core, and its reads missed their target of 50 ms in two runs of three. That agrees with [the earlier trial](precedents.md#trying-to-delete-them).

**Receipts in the overlay** are about 1,100 lines. We did not build the product without them. Instead we measured the time for which they alone show a camp its results, in one run of
`emberlab bench settle --size small --link thin --camps 1 --laptops 1 --history 20000 --missed 300000 --backlog 20000 --rate 100 --no-model`.
The camp had all its own results after 9.8 s, and the log after 56.2 s. No read was refused.
For those 46 s its lists would show tentative results. And a crew that had been given a final one [could not read at all](a-flood-of-receipts.md#the-options), since its session would be ahead of every view in the camp.

**Code for old releases.** Nothing here served only links with 0.3.0. `state/upgrade*.go` and `schema/old.go` read signed results and bases, and `wire/column/old.go` and `positions.go` read old carried files and writes. All of that is stored data.
`deadcode` found nothing unreachable in these packages, and `duplicates` no shared logic.
