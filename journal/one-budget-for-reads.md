# Every read has one budget

**Decision.** A `state.Reader` charges for its own methods, and each request has one budget (`node/longread.go`). No turn at the lock does much more than 3 ms of counted work, and turns of over 0.3 ms ask for the lock one at a time. A request that has used more than that in all needs one of two places to go on. It waits for one in a queue of 256, gets 503 beyond that, and leaves as soon as its client has gone.

**We would undo it** if the state became cheap to share between threads, as [the entry on long reads](long-reads.md) says.

## The problem

Only some lists reported their work, each by a guess of its own. Testers (models) found five reads that held the lock for seconds, by a condition, by odd names, by service windows, or by the log and the backlog, which were outside the scheme. The queue had no bound and outlived its clients.

## Options

| | |
|-|-|
| Add a charge at each place that was found | The next route would forget it again. |
| **Charge in the reader's methods** | A new route is metered without a thought. The rules pay one test of a nil pointer for each call. Any method may now cut a read short, so every read must be safe to repeat; four were not. |
| End slices by the clock | It needs the same calls to look at the clock, and no test could bound it on a loaded machine. |
| Refuse any read beyond a total | The warnings of a whole season are a fair question. Only conditions have a total, since a caller chooses their cost. |
| Give a costly search a short page with a `next` | Nothing is refused. But a caller that reads one page would take it for "no unit is free". |
| Give trackers and streams places of their own | Sixty dispatchers' streams would still wait for each other. So a report is read in brief turns of the live view, and a stream that queues goes on sending its status. |

A request keeps its place until it has its answer, not just while it has a snapshot. That bounds the memory of handovers and the processor time of offers, which are worked out off the lock.

## How it is tested

`TestNoRouteDoesMuchInOneTurnAtTheLock` gives each route its costliest request, at a voter and at a camp with a backlog. A meter can't show work that it was never told of, so the test also counts the objects that each turn allocates. Work that is not reported and allocates little still escapes it: it fails if a condition's charge is taken out, but not if that for folding is. Its first run found that a stream spelt out 16 large plans in one turn.

## The figures

`emberlab bench readers` has eight readers open each view, at 2 million bookings, and at a camp with 200,000 waiting. **The aim of 100 ms at p99 has not been shown.** Every run shared 32 cores with other work, at a load of 30 to 70, so they say more about each other than about a quiet machine. Each is one run.

| The worst view's p99 to an acknowledgement | voter | camp |
|-|-|-|
| With the budget alone | 885 ms | 1,151 ms |
| Heavy turns one at a time, half the slice, snapshots that share their rows, and the watcher in slices | 248 | 363 |
| Shorter turns for the log and the backlog, and scans charged what they cost | 177 | 166 |
| In that last run, with no readers | 18 | 33 |

The changes within a row were not timed apart. After the first row, only the readers of *Bookings* followed an owner who has all the bookings, which accounts for some of the gain.

The last run had `--no-model --quick --duration 8s --cap-memory --open-files 1024`, and a load of 70 and then 33. The voter's peak was 643 MB, and the camp server's 635 MB. With 256 open files the voter stayed up, but hung up on some connections, as it is meant to, and that ends the benchmark.

In that run all eight readers gave up on *Unfilled* and *Incidents*, and half on *Limits*. Each of those reads every booking of the season at random, which took about half a microsecond for each.

**We first guessed that the counted work was the time.** But a record at random cost several times its charge, and a scan that built an index ten times. A snapshot of the backlog, which nobody had timed, took tens of milliseconds.

## What it costs

- The log, a handover and a large page now wait among the long reads, and may get 503.
- A search with a very costly condition gets 400.
- The answer to a write lacks warnings that would take over 3 ms to find.

## What is left

- A snapshot still copies the overlay's index of keys, its slots and its shortages in one turn, and the first list by some label indexes the overlay in one.
- One token can fill the queue. Brief reads and writes go on.
- The warnings of a unit that is over a limit still cost the square of its slots in the limit's window, though in slices.
