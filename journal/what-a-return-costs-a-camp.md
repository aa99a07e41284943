# What a return costs a camp

**Figure.** In the return of 58 camps, an ordinary camp's server took 7.7 µs a commit and its laptop 5.3, where they had taken 10.7 and 6.5. Those are single runs on different machines, and part of the gain is in applying.
**The aim was 9 for the two together, and is missed.** About 1.7 of the 13 have since been put off or cut, as below, and not yet timed on those machines.

**What stands in the way** is that both apply every commit, which is a third of their time, and then a dozen items of 0.1 to 0.7 each. Only [copying rows](copying-sealed-rows.md) would take several at once.

## Every microsecond

Each sample of the profiles is in exactly one row. The first run is [that of fae6cd83](where-the-time-goes.md), and the second is of fae7df37, which settled in 30.9 s. The profiles include some idle seconds at each end. The floors are estimates.

| µs a commit | server, before | then | laptop, before | then | floor | from what |
|-|-|-|-|-|-|-|
| Applying | 3.32 | 1.95 | 3.44 | 2.22 | | |
| Decoding | 3.22 | 1.78 | 0.13 | 0.09 | 0.3; 0.05 | [18 symbols](commits-as-patterns.md#against-the-floor); a dozen varints |
| Spelling, and packing for laptops | 0.49 | 0.44 | 0.14 | 0.15 | 0.15; 0.08 | 110 bytes of text, and 27 packed |
| The hash chain | 0.18 | 0.18 | 0.14 | 0.16 | 0.11 | three blocks of SHA-256 that wait for each other |
| Seals | 0.23 | 0.18 | 0.24 | 0.13 | 0.1 | one signature for 490 commits |
| The store and its syncs | 0.41 | 0.75 | 0.48 | 0.68 | 0.05 | 27 bytes into the page cache |
| Summaries, tips and other parts of a commit | 0.17 | 0.17 | 0.15 | 0.16 | 0.05 | |
| Checkpoints | 0.25 | 0.31 | 0.17 | 0.36 | 0 | none is needed in a return |
| Shelving | 0.31 | 0.33 | 0.28 | 0.38 | 0 | nor is that |
| The index of unfilled requests | 0.30 | 0.15 | 0.20 | 0.09 | 0 | it now comes afterwards |
| The collector | 0.44 | 0.38 | 0.35 | 0.24 | | |
| QUIC, UDP and TLS, both ways | 0.46 | 0.38 | 0.10 | 0.13 | 0.1; 0.03 | 10 bytes in and 27 out |
| The camp's own 20,000 writes: upload, receipts, replay | 0.25 | 0.32 | 0.23 | 0.23 | | |
| Clients, and the harness's polling | 0.27 | 0.24 | 0.24 | 0.14 | | |
| Steps and the scheduler | 0.36 | 0.18 | 0.22 | 0.18 | | |
| **All** | **10.66** | **7.73** | **6.53** | **5.34** | | |

A third of the store's time in the second run was the kernel's, in `write`. The same code took 0.3 µs in all on our own machine.

## What changed

| | gain by itself |
|-|-|
| [Commits as patterns](commits-as-patterns.md) | 1.0 µs at a server on our machine, and 4% of the downlink. |
| A camp takes no checkpoint and shelves nothing while the log itself grows fast (`replica/flood.go`). | By the profile, 1.4 µs of the two together, all of it in the last ten seconds. It is only put off, until 5 s after the return. |
| The checkpoint at the end of a catch-up is taken at once, and saved 5 s later. | On a bad day it took 0.4 and 0.6 µs, and camps' cores rose from 1.0 to 1.3 as their downloads ended. It is only put off. |
| A camp's server no longer indexes unfilled requests in a flood. | 0.3 µs, which is only put off. |
| A flood's tables go to the kernel 256 KiB at a time, and not in two pieces for each segment. | Writing and syncing 67 MB so took 0.04 s in place of 0.11, three times. That would be 0.15 µs at each replica of that run. |
| A camp packs its own bodies with S2, and not zstd. | That item fell from 0.17 s to 0.06 for a laptop's 200,000, in one run each. |
| A seal is checked before its block's turn at the lock. | No processor time. It was 5% of the lock's, which sets the pace on a fast link. |

**We had the second wrong at first.** Checkpoints and shelving already waited while a camp was far behind, so we reasoned that they cost only camps which had time to spare. But in a mass return a camp catches up with the missed commits, and then follows a log that grows by 60,000 a second.
It then took a checkpoint of two million commits and swept its shelf, and was behind again when the last backlog committed. Those two took 3.0 of the 8.1 processor-seconds that one camp spent from 22 to 28 s.
A camp's own intake can't tell a mass return from an empty laptop's join, after which no further segment may end for hours, and a checkpoint is due at once. So the rule goes by the growth of the log, in which one leap counts for little.

## Beside release 0.3.1

Each pair ran side by side, once, on 12 cores of a machine whose 32 were all busy. So trust the ratios of processor time, and **not the times to settle or the percentiles.** The newer builds lie between 8ff3fee0 and 32ab0153, and have other work on applying too. The model judged none of them.

    emberlab bench settle --size small --camps 2 --laptops 1 --history 100000 --rate 1000 --once --quick --no-model

| 027dbb4e; now | the server's processor seconds | the laptop's | MB down | settled, s | p99 of reads, ms | of acknowledgements |
|-|-|-|-|-|-|-|
| `--link leo --backlog 20000` | 11.0; 7.2 | 7.0; 4.7 | 8.80; 8.31 | 12.1; 8.8 | 347; 52 | 320; 180 |
| `geo`, with 200,000 writes | 20.7; 14.0 | 15.0; 8.4 | 9.31; 8.76 | 26.2; 19.5 | 185; 160 | 201; 268 |
| `--link leo`, with 200,000 | 20.7; 14.9 | 15.3; 9.1 | 9.60; 8.92 | 35.0; 29.6 | 366; 375 | 286; 493 |
| `--mix bad-day --backlog 60000 --missed 400000` | 10.0; 8.6 | 6.5; 5.3 | 8.43; 8.43 | 17.0; 16.3 | 432; 185 | 459; 203 |

The targets for the first row were 7 and 3.5 s. That for the laptop in the second was 0.6 times the older release's time. On `leo` it was 3.5 s to settle, for which a server's lock may take 2.5 µs a commit; in the return of 58 camps it took 2.6 to 3.1.

## The large camp

It had settled after 46 s, and now took 26.5, which was before the median camp.

### Receipts starved its log

No commit goes while receipts are due, and each turn at the voter's lock sent one message of about 360. At a busy voter the backlog committed faster than that, so receipts were always due. The camp's downlink stood at 0.4 to 5 Mbit/s from 8 s to 22, and its processors then had to make that up.
A turn now goes on with receipts for up to 25 ms, as it does with commits. In the second run that downlink stayed near or above 8 Mbit/s until 22 s, but for the two seconds of the failover. The voters were quicker too, so that doesn't show this change alone.

### Receipts that nobody read

A client that waited for one result had [its whole stream put on top of the view](a-flood-of-receipts.md), in case it went on to read. For the last of 200,000 writes that took 1.5 s at the server, and about as long at its laptop.
A stretch of more than 4,096 now waits for that client's next read or write, by when the log has often brought it. **That only spares clients which don't read,** as the benchmark's crews and many programs don't. One that reads at once waits as long as before, and one that reads a little later waits where it did not.
A page that follows its writes gets them one by one, and is served as before.

### It sends its backlog twice

It had sent all 2.1 MB when its voter was lost, and most of that still waited there for its turn at the primary. So it sent that again, and had done so after 18 s, which was 7 s before the last backlog committed. We left that alone. Holding the upload back would only leave the uplink idle.
An ordinary camp sends 0.95 MB for a backlog of 0.21. Most of the rest are handshakes with some 40 other camps, which it had been dialling while it was dark. Those dials are now called off once a voter answers.

## One camp by itself

In a timeline of `settle --size small`, the upload began after 1.3 s and ended after 8.9, and the camp had settled after 10.3. The floor of the bytes was 7.9 s.

- **The first 1.3 s are two round trips.** After a short cut the upload begins after 0.65 s, since the camp still greets its voter by QUIC with every dial. To do so for 36 hours would send 1 GB a day if only the offices were down.
- **The last 1.4 s** are a round trip, the voter's beat, and 0.6 s in which a crowded machine's primary and camp were behind.

So with free processors it would take 9.9 s, and 9.3 only with the greetings or with 8% fewer bytes. [The bytes are at the traffic's entropy](closer-predictions.md#what-is-left). **The target of 9.3 s is missed.**

## Why sessions gather lines

A session that has nothing waiting has no line, so each of its edits begins one. After a stall a program sends many edits at once, all with such a token, and each gets its own. Its later edits must follow them all, and so carry them all.
They are dropped only at a moment when the session has no write waiting, which a client with overlapping requests may never have. In one recording a client went from 1 line to 49 within a second, after 19 s without a commit of its own. No edit had more than one before the machine was overloaded, and three in ten had over 39 at the end.

We weighed two cures, and built neither, since each changes which edit supersedes which.

| | |
|-|-|
| One line for the first edits of one `CLIENT` that overlap | A later session of that `CLIENT` would then share a line whose epoch has risen, and its edits could be refused. |
| Dropping a line once its last edit has committed | A token doesn't say which write that was. Each later edit carries the line on, though only the first needs to be followed. |

Lines cost the recorded return 0.07 bytes a commit on a far link.

## Only weighed

| | |
|-|-|
| Checking one seal in a run of segments | It would save 0.25 µs. But a replica would store seals that it has not checked, and be taken for a forger when it passes a bad one on. |
| No check of seals that come from a voter | 0.18 µs. A stolen voter could then hide its commits under another's name. |
| Twice the room for garbage in a flood | About 0.3 µs, for 60 MB at each replica. |
| No receipts for a camp that is short of processor time | With two cores on `leo`, 200,000 cost the server 1.4 s. They brought its crews' results after 6.3 s in place of 11.5. |
