# One way to apply a commit

[A later design](applying-in-half-the-time.md) has a short cut again, and measures 10 million commits for real.

**Decision.** One function, `view.apply` in `state/effect.go`, carries out every result, committed or tentative. A follower only *reads* numbers into the same `change` that a text decodes to (`state/follow_read.go`).
The ledger keeps a commit's two entries open until its last effect, so the general code unpacks and stores each once (`state/ledger_open.go`). A cancelled booking goes to the shelf with its order and its request's row. Applying stays on one core.

**Figure.** A commit takes 0.70 times as long to apply as before on the usual mix, 0.83 times on a bad day, and 0.45 times in a mass return whose commits lag. After 9.4 million commits the tables take 254 MB, where they took 344.
**The targets are missed.** They were 0.44 times on the first two, 300 MB for a whole laptop after 10 million commits, and 20 s for an empty one to join. [The last section](#what-stands-in-the-way) says why.

**We would undo** it if nearly all commits were plain books. One of those takes 23% more instructions than it did on the short cut.

## The problem

Applying was 4.5 of the 7 processor-seconds that a million commits cost a laptop at 027dbb4e. A camp's server pays the same, and the primary pays twice: in its draft, and under its lock.

There were three ways to apply a result. `Tables.applyAny` took any. `follower.applyUsual` repeated `putBooking` by hand for the usual ones, and `Overlay.ApplyEarly` lays a receipt over a view. The last is still there, since it merges a result with rows that contradict it. It shares the effects.
Each new row had fallen off the short cut without anybody noticing:

| what left the short cut | usual mix | bad day |
|-|-|-|
| a cancel, which has both an order and a want | 20% of commits | 2% |
| any result with an attribute, such as the revision of the rules or a want's places | 2% | 4% |

A booking with a request's number, a move with a sighting and an amend that loses a part left it too. The lab's traffic has none of those, and real crews' would have many.

## How it was measured

The two logs have 1.2 million commits each, and are recordings of

    emberlab bench settle --size small --quick --once --laptops 1 --backlog 20000 --history 200000 --seed 7 --link lan [--mix bad-day] --record DIR

A small program numbered them, and timed `ApplyNumbered` alone from commit 204,800 on, with shelving put off as in a flood. `BenchmarkFollowNumbers` does the same on traffic that it makes itself.
The machine was a virtual Zen 5 with a load of 50 to 600 on 32 threads. It ran at 2.5 GHz, and any miss of its second cache cost 160 ns. The old code took 2.2 to 3.1 µs a commit there.

Separate runs of one build differed by 20%, which hid every change. So the builds ran on one core in turns of 60 ms, and passed a lock between them. Their ratios then mostly repeat within 3%, and at worst within 8%. Instructions were counted with Cachegrind, over 204,800 commits.

Every build gave the same hash of a seventh of all ids' rows, notices, orders and requests, some histories, the first 2,000 changes and unfilled requests, the fleet and the state's sum.

## What each change gained

Each row adds to those above. Times are fractions of df787f13's, which applies as 027dbb4e does, but for the rows that came since. Each row has two runs of one sitting, and other sittings differed from those by up to 0.08.

| | usual | bad day | instructions: usual | bad day |
|-|-|-|-|-|
| before | 1 | 1 | 11,560 | 9,040 |
| cancels stay on the short cut, in two lines (122ad607) | 0.84, 0.85 | 0.95, 0.98 | 9,100 | 8,740 |
| **one function, with open entries** (833bd0db) | 0.82, 0.82 | 0.98, 0.99 | 9,010 | 8,910 |
| prefetching for 2 commits at a time, and not 8 | 0.80, 0.81 | 0.93, 0.95 | | |
| one list of branches in a calendar; a record in registers | 0.76, 0.77 | 0.88, 0.92 | | |
| small savings in loose ids and labels | 0.74, 0.77 | 0.91, 0.92 | 8,940 | 8,840 |
| **one commit at a time, a leaner reader, and hashing a slot in line** (40395b82) | **0.68, 0.72** | **0.83, 0.84** | **8,030** | **7,930** |

So **deleting the short cut cost nothing on either mix, and gained little by itself.** It made wants, numbered requests and attributes cheap, and plain books dearer: 5,220 instructions against 4,240.
Allocations fell from 1.4 a commit to 0.2. A commit that is applied alone, as on a calm primary, takes 0.80 to 0.90 times as long as it did.

- The list of branches gained nothing by itself (0.98 to 1.02 times). We kept it because it is less code.
- The record gained 3%, with runs from 0.94 to 1.02. Go keeps a struct in registers only if it has at most four fields, so its seven are now in nested groups.

A follower still spells out what it can't read from numbers: a plan, a divert, a conflict, a result without a row, and the rare effects. That is a second decoder, and not a second way to apply. It takes under 1% of the recorded commits.
`TestTheCostOfACommitDoesNotRise` bounds that share, and a commit's allocations and bytes. Its need showed within minutes: one `&q.Labels` in a mend of receipts moved every cancel's row to the heap, and doubled the allocations.
The test's first log had never raised the rules level, and so lacked those very rows. It now checks what its log has.

### At real replicas

These are microseconds of `state` for each commit of a return, from profiles of `settle --camps 1 --laptops 1 --backlog 20000 --history 100000 --missed 500000 --rate 1000 --link leo`. They include the view's receipts, and the builds ran in turns on 12 reserved cores.
The new one is 8ef6fbd3, which has other changes too.

| | 027dbb4e | now |
|-|-|-|
| a laptop, usual | 4.2, 4.4 | 3.2, 2.9 |
| its server | 4.9, 5.2 | 4.1, 3.6 |
| a laptop on a bad day; its server | 4.1; 4.9 | 3.6; 4.2 |

## Edits with many lines

Both recordings were of a cluster that kept up, and that misled us. A profile of 58 real camps had a cost that neither showed: spilling orders into their trees.
While commits lag, sessions gather [lines](order-belongs-to-requests.md), up to 64. An edit adds an entry for each to a row that holds 32, and the rest go into trees. So slow commits made commits dearer.

On a recording of 24 camps that returned to starved voters, orders and a request's words were over two fifths of applying. These are fractions of df787f13's time there, which was 6.8 µs a commit.

| | | allocations a commit |
|-|-|-|
| all the changes above | 0.83, 0.85 | 8.3 |
| no copy of a request's words for each line, and no text for each node on the way down a tree | 0.64, 0.66 | 1.4 |
| **a search for a line's hash before any walk over entries, and filing an edit's CLIENT twice and not for each line** (3f07d0ec) | **0.44, 0.45** | **0.26** |

Every row and node has the same bytes as before. That matters, since the rules count the entries that they look at as work, and work can decide a result.
For the same reason a cancel still records its lines in an order that supersedes nothing. A new rules level could drop that.
**Lines still cost memory,** since a row forgets no entry. If every edit has 40, a commit keeps 172 bytes and not 15. That recording left 77 MB of tables after 1.1 million commits.

## What lost

| | |
|-|-|
| Prefetching the block's own commits and texts, and the glossary's spans | They were 4% of the profile, and fetching them gained nothing. |
| No prefetch for an id that follows the last commit's | 0.93 to 1.00 times, which is within the noise. |
| Real loads in place of prefetches | The wait moved from the leaves into the loop of loads, and the sum stayed. |
| Reading a lone commit from its text, without numbering it first | 1.10 times as long. |
| Profile-guided compilation | 0.93 to 0.99 times. It needs a profile in the repository. |
| Huge pages for the heap | 0.93 to 1.00 times. They [lost before](doing-less-in-a-flood.md#designs-that-lost) on a crowded machine. |
| Counting a cancel thrice towards its chunk's turn at the shelf | 10 MB less after 9.4 million commits, for 1.8 times the reads of the shelf. |

## Memory

A cancel leaves its booking an entry in its order, and a row for its withdrawn request. Either kept the record off [the shelf](memory-follows-live-bookings.md), at 70 bytes each. The shelf now takes both, which only a later write about that booking reads.
A dead record with a notice or an open want stays, since lists read all of those.

| heap of the tables, MB | before | now |
|-|-|-|
| 1.2 million commits, usual | 44 | 34, or 32 after a flood's sweep |
| the same on a bad day, which has few cancels | 68 | 67 |
| 9.4 million, usual | 344 | 254 |
| the shelf there, which a checkpoint also holds | 68 | 142 |

The long log is the recording ten times over, with other ids and times, and without the later copies' edits of its history. It is lighter than a real one: 10.1 million real commits left 437 MB of tables at 027dbb4e, in a laptop of 590.
By the same ratio a laptop would now take about 450 MB. We did not run one.

## Several cores

Decoding, spelling, hashing and saving already run beside applying, on other goroutines. We did not split applying itself, for these reasons.

- **Stages.** Of the table below, only reading, finding keys and the calendars could move to another core. Prefetching must stay where the rows are used. That leaves about two thirds, so at most 1.5 times, before any cost of handing over.
  Finding keys adds to the names that the effects also add to. A calendar has the ends of a booking's slots, which the ledger needs within the same commit, and a clash must stop the log at that very commit.
- **Shards.** Four wholly separate tables applied 2.3 to 3.7 times as fast as one. But those shared no calendar and no name. A real one needs both sharded, and the spools, the list indexes and the sum merged.
- **Neither saves processor time,** and a camp's two cores are short of that, and not of a serial step.

## What stands in the way

**Time follows instructions.** We first took the profile's stalls for the limit, and removed several with no gain. Then we counted: a commit takes 8,000 instructions, in some 250 functions of which none has 4%. Each row of the table above gained about what it saved of those.

| instructions in a commit | usual | bad day |
|-|-|-|
| finding keys, and prefetching about 23 lines | 1,600 | 1,700 |
| the ledger: unpacking and packing two rows | 1,670 | 1,260 |
| reading numbers, and spelling ids | 1,100 | 1,290 |
| calendars | 760 | 970 |
| orders, notices and requests | 700 | 650 |
| hashes, copying and allocating | 740 | 650 |
| the effects' own steps, and puts | 1,480 | 1,400 |

The target is about 5,100 instructions on the usual mix, and 4,000 on a bad day. The hand-written short cut took 4,240 for a plain book, with no order, notice or request. So no arrangement of this work reaches it.
Much of it is the price of small rows: ids without texts, fields packed against bases, and leaves that are nine tenths full. Wide rows would be quicker, and memory misses its target too.

**Memory is now mostly live data.** After the 9.4 million commits, 4.0 million bookings hold slots. Their rows, orders and notices take 108 MB, and their calendars 44. Dead records with a notice that nobody has acknowledged, or with an open want, take 34.
Ids take 20, resources' orders 11, and 16 are cancels that wait for their chunk's turn. Another 11 are the empty rows of the edits that this log leaves out. A laptop of 300 MB has room for about 185 MB of tables.
That would need the orders and notices of live bookings on disk, and half of all edits are of old bookings. Each of those would then read the disk under the lock.

**A join is bound by applying.** An empty laptop took 2.3 and 2.9 s for 637,000 commits, where that of 027dbb4e took 3.0 and 3.2. At that rate 10 million would take 36 to 45 s. We did not run that.
To join in 20 s a laptop must [copy rows](copying-sealed-rows.md), and not apply commits.
