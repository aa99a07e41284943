# Copying sealed rows

**Decision.** Laptops go on applying commits. We studied a design in which they copy finished rows from their camp's server, and did not build it. The prototype is in `internal/lab/_runs` at d4bdd822, and fits 027dbb4e.

**Figure.** Its laptop caught up for 0.8 processor-seconds a million commits, against 4.4, with equal answers. But it put 2.6 times the bytes on a camp's Wi-Fi, and saved the server nothing.
In a return on `leo` a server now takes 8.8 to 10.1 µs a commit, with 3.9 to 4.7 under its lock. Its laptop takes 4.6 to 5.3, with 3.2 to 3.6.

**We would build it** if crews on a fast link came to wait for their laptops and not for their server, or if an empty laptop had to join a long season in seconds.

## The problem

Every replica of a camp applies the same commits. At 027dbb4e a million cost a laptop 7.4 processor-seconds, of which applying was 4.7, and its server 12.2. With applying free, the laptop would still have paid 2.6, for decoding, the hash chain and its store.
So a design for a much cheaper laptop has to remove those too. [Three](following-the-log.md) [rounds](a-log-of-numbers.md) [of work](one-way-to-apply.md) on applying have each missed their target.

All figures here are of 027dbb4e, on 8 cores of a busy machine. They are single runs unless they have a range, and none had more than 27 replicas.

## The designs

Only the first three were measured.

| | a laptop's processor-seconds for a million commits | bytes a commit: satellite, camp | |
|-|-|-|-|
| Applying the log | 4.4 | 8.8, 28 | This is what we have. |
| **Runs of sealed rows** | **0.7 to 0.8** | 8.8, 73 | See below. |
| A sealed checkpoint | 0.15 to load 1.3 million, and 0.9 to load 10 | the log, plus 51 or 514 MB | It costs the season and not the absence, and voters must hash all of it for each seal. |
| Hashed pages, as in Dolt or LTX | | the log, plus 136 or 328 MB | Edits fall at random. The last million of 3.3 changed 88% of a checkpoint's 4 KB chunks, and of 10 changed 64%. |
| An LSM tree, or a file for each day | | as runs | A search would probe several files. Compaction gains little, since a million commits leave 1.2 million rows. |
| A net difference on the satellite link | as runs | 31 on the satellite | The state compresses to 339 MB where its log takes 100, and it has no results. |
| Leaving notices, orders and wants for later | about 2 | 8.8, 28 | The first list would pay it back, and it is one more way to apply. |
| Only the near future | | less | Replicas would differ, and nobody could book blind beyond the horizon. A bad day has nothing far. |

## Runs

A *run* is an immutable file with the last row of every key that some 16,384 commits have changed, and their new names. It is a function of the log alone. A camp's server cuts runs as it applies, a voter signs a chain of their hashes, and a laptop that is behind copies and maps them.
It derives a directory and the calendars from the rows. It still gets and keeps the segments, for old results, but decodes them only when asked. A stolen server can only withhold a run, since the laptop checks the seal before it parses.

The prototype's 710 lines replaced the ledger, so the real readers ran on it. Its laptop received over TLS, checked, synced and mapped the files, and built calendars. It had no tail and no clients. Holds, service windows, revocations and archives were not in its runs.

| commits copied | 1.08 million | 3.06 | 10.1 |
|-|-|-|-|
| processor-seconds | 0.74 to 0.87 | 2.7 | 9.3 |
| heap, MB; that of the tables at 027dbb4e | 20; 50 | 42; 140 | 119; 437 |
| mapped files, MB | 64 | 176 | 595 |
| on the camp's network, MB; the log alone | 79; 30 | 264; 100 | 943; 351 |
| a restart, in processor-seconds | 0.5 | 1.1 | 3.4 |

- A hash of every id's row, notice and standing, all calendars and all changes was equal to that of the real tables, on both mixes.
- 48 laptops at once on 8 cores took 0.6 to 0.9 s each. On a bad day, 540,000 commits took 0.7 to 0.8 s, where a real laptop took 3.3.
- Keeping the rows readable after every run made it 1.0 to 1.1 s a million, and keeping up the lists' indexes 1.3.
- Reads were as quick as before: 4 to 8 µs for a booking at p99, and 37 to 77 µs for a search, against 44.

## Why it is not built

- **A camp waits for its server.** That decodes the satellite's columns and applies them, and would also cut and hash the runs, at 0.5 to 0.8 s a million. In the field each laptop has a processor of its own, and keeps up with it.
- **The Wi-Fi would be the next limit.** Sixteen laptops would copy 1.3 GB for a million commits. That is 51 s on a shared 200 Mbit/s, against 19.
- **It saves nothing in steady traffic,** or on a camp's own backlog.
- **It adds code.** We estimate 2,000 lines for the 1,500 that would go.
- **Numbers would have to depend on the log alone.** Today overlays, reads and the draft all add to the names, and reading a resource's order changes the tables. Row bytes would also become a format that releases must agree on, and after an archive a voter would need second tables that start from the base.

Its gains would be a laptop's memory and battery, a join in about 10 s where 10 million commits took 50, and benchmarks that put hundreds of laptops on one machine.
