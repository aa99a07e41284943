# A log of numbers

**Decision.** A hub turns each whole segment into numbers once, against a glossary of its own (`state/numbered.go`; [the format](../spec/segments.md)). Its laptops get, apply and store those same bytes.
The digest stays over the texts, so a laptop spells every commit out to check it, and trusts its hub no more than before.

**Figure.** With [the flat ledger](a-flat-ledger.md), a million commits cost a laptop 1.9 processor-seconds where they cost 2.8, and a camp server 4.1 where they cost 5.6. The log takes 26.7 bytes a commit where it took 33.7.
Those are from `BenchmarkFollow` on a crowded machine, and a real laptop pays [more](#at-real-replicas). **The target of 1.2 is missed, by this second design as by [the first](following-the-log.md).**

**We would undo** the glossary if the digest were ever taken over numbers that the primary chose. Nobody would then spell anything out.

## How it was measured

The log is a recording of `emberlab bench settle --size small --quick --history 200000 --record DIR`, of which the benchmark follows 1.4 million commits:

    GOGC=30 go test ./internal/store -run '^$' -bench Follow -benchtime 1x -cpu 1 -recording DIR/after/camp-3-laptop-1

The machine has 32 virtual cores of an AMD EPYC, and its load was between 60 and 240. One build gave anything from 1.5 to 2.7 s within minutes. So the builds in a table took turns on the same core, and only figures within one table can be compared.
We have no figure from a quiet machine, and none for `--mix bad-day`. Times for single functions are from `perf` at 5 kHz, in one run each.

## What each change gained

These are processor-seconds for a million commits, as the median of three with the worst in brackets. Each row adds to the one above. A blank was not run.

| | laptop | server | the part that it changes, in ns a commit |
|-|-|-|-|
| texts and packed tables (main just before 8f26766c) | 2.79 (2.84) | 5.61 (5.91) | |
| numbers and the flat ledger (8f26766c) | 2.10 (2.20) | 4.74 (4.92) | |
| prefetches spread among the work (9c1aead7) | 2.18 (2.25) | | preparing: 490 to 570 |
| spelling in whole words, and varints in one pass (1845827f) | 2.10 (2.19) | | spelling: 185 to 115; reading rows: 120 to 80 |
| prefetches gathered, and sent in bursts (b64d2bcf) | 1.99 (2.09) | 4.66 (4.96) | preparing: 570 to 400 |
| numbering without allocating, after fetching the glossary (5cf8f9c5) | | 4.47 (4.54) | numbering: 540 to 340 |
| S2 for the texts, and not zstd (83c1555c) | 2.04 (2.18) | 4.12 (4.26) | packing: 470 to 115; unpacking: 70 to 20 |
| seals checked with a table of multiples (3b5252fc), and moves followed only for a search (7f6f3914, 282bcb61) | 1.94 (2.07) | 4.09 (4.33) | seals: 125 to 70 |

The two halves of the second row were not timed apart. S2 costs 1.7 bytes a commit.

Three more changes lie outside the benchmark. [Applying in runs](applying-in-runs.md) has its own entry. The other two were found in profiles, and not timed by themselves.

- With `--keep-log`, every flush deleted some bodies, and so could not be written as tables. A flood went through Pebble's log, a flush and a compaction, and the last two took 6% of a returning laptop (47da95ca).
- A hub allocated two copies of each segment for each laptop, which is 80 MB a laptop in a return. It now makes one, in memory that it keeps (aca638f8).

## At real replicas

These are processor-seconds over a whole return of about 1.2 million commits, with clients and 20,000 waiting writes. Each row is one run, with profiling on and all 32 cores busy, of
`emberlab bench settle --size small --quick --once --camps 6 --returning 5 --laptops 2 --backlog 20000 --history 200000`. The later builds also have other work on the view and the links.

| | laptop | server |
|-|-|-|
| numbers and the flat ledger | 6.0 | 11.3 |
| at 7f6f3914 | 4.9 | 9.4 |
| at ab943d78, with all of the above | 6.6 | 11.7 |

**These runs show no gain.** In the last, a whole test suite ran too: it settled in 26 s and not 15, and the primary's time rose by half as well. Of that laptop's 6.6 s, following took about 4.2, clients 0.7, the view 0.8 and the collector 0.6.

## Each stage against its floor

We switched the parts off one after another, at efde26b9, when the whole took 2.57 µs. On this machine a line that is in no cache takes 160 to 200 ns by itself, and 10 ns among others. The floors are estimates from that, and from the latency of SHA-256.

| | ns a commit | floor | from what |
|-|-|-|-|
| calendars | 440 | 100 | ten lines |
| notices, wants, orders and moves | 490 | 60 | a dozen lines for two commits in five |
| shelving dead records, and closing the arena's gaps | 190 | 30 | each row read and written once more |
| keys, rows, owners and the sum | 780 | 80 | eight lines |
| all but applying | 690 | 200 | three dependent blocks of SHA-256, a seal for 560 commits, and 27 bytes to the disk |

The last row has the hash chain at 160, spelling at 130, the store at about 150, unpacking at 100 and seals at 70. Only the hash chain and the seals are within twice their floors. A server adds 1,900 to 2,400 for decoding columns, and 450 for numbering and packing.

No line of applying has more than 5% of the whole. A commit passes through some fifty small functions, with branches that depend on the data, on a core that it shares. The skeleton that suggested 1.2 decoded no notices or orders, had no shelf, and hashed numbers.

## Designs that lost

- **Calendars merged later, in bulk.** [A later trial](doing-less-in-a-flood.md) gained 2%. With no calendars at all a commit costs 17% less, and a merge would keep some of that. A double booking would be found only after it had been served.
- **Segments four times as long** saved 5% at a laptop and 6% at a server, nearly all of it in seals, which have since become cheaper. A read of one old result would decode four times as much, and a list makes many.
- **A voter that vouches for the numbers,** so that laptops need neither spell nor hash. Not built. It would save 0.29 µs at most, and every hub would have to number exactly as its voter does.
- **Non-temporal prefetches** were no quicker. **Profile-guided compilation** gave 1.86 against 1.89.
- **Huge pages** took a lone miss in 64 MB only from about 195 ns to 165, and changed nothing for misses together.
- **Prefetching in the column decoder.** Not built. Each symbol depends on the last, and the misses that could be hidden are about a tenth of its time. Only one replica of a camp pays it.

## Wrong guesses

- We thought that a burst of prefetches overran the processor, and spread them out. They then stalled just as long, 230 ns a commit. Our reading is that a prefetch waits for its address to be translated, and only close ones wait together. Gathering the addresses and sending them in one loop halved it.
- One run with longer time slices took 1.55 against 2.3, and we blamed the scheduler. Three more showed no gain. The first core's sibling had probably been idle.
- Floods looked as if they were written as tables, because `--record` keeps every body. The benchmark itself does not.
- Following moves lazily gained nothing at first, since each resource that went out of service made the index follow them all.
