# The end of a return

**Decision.** A voter stops sending a backlog's receipts once the log itself is less than 6 s away. A camp doesn't replay a long tail for its first receipts unless a reader needs them,
and a replay stands aside while the backlog commits. All heavy work has one gear of the collector, with half as much room again as the live heap.

**Figure.** In three alternating runs the returning camp was done after 11.8 to 12.2 s with the first rule, and after 12.6 to 13.4 s without it. [docs/performance.md](../docs/performance.md) has the whole as it stands.
The first version is still quicker, and takes about half the processor time at a returning laptop.

**We would undo** the first rule if applying became so cheap that the camp's own commits no longer mattered. Its price is that 120,000 to 160,000 of 200,000 results come with the log, and not up to 5 s before it.

## The problem

With [receipts](receipts.md), `settle` had gone from 9.9 s to between 11.1 and 11.8. A timeline showed the last byte arriving after 10.4 s, and the camp still 200,000 commits behind.
Those were its own. Their receipts had come already, so the blocks left them out, and they took no time on the link. The camp had to apply them all after the link had fallen idle.

Applying takes about half as long as carrying. So nothing is lost if no more than half of the backlog goes ahead, and the rest is applied while the link carries it.
The voter knows how fast it has been sending, and how much is left. On `thin` the log is minutes away, and nearly every result still goes ahead. Urgent writes keep their receipts, on the standby link.

## Where the time goes

These are CPU-seconds of a returning laptop, for 1.2 million commits, on a VM of 8 cores. The first version took 5.1 in all on such a VM.

| | |
|-|-|
| applying results | 3.3 |
| one replay of the tail, to show the first receipts | 1.3 |
| marking the heap | 1.1 |
| Pebble's flushes and compactions | 0.9 |
| unpacking | 0.3 |
| all, with the rest | 8.6 |

Applying is flat. Its largest parts are fetching calendars (a tenth), finding ids, decoding, finding resources, shelving and notices, at 7 to 11% each.
An onlooking laptop took 1.7 s over a return where the first version took 1.8, so **the aim of halving that is missed**.

A returning laptop peaks at over 400 MB, of which 230 are live. The tail's bodies, proofs and indexes take about half, and two overlays most of the rest. **The aim of 250 MB is missed.**

## What we tried

| | result |
|-|-|
| No receipts when the log is near | Kept; see above. |
| Reserving an overlay's memory before a long replay, and hashing blocks outside the lock | Kept. They were timed only together with the first. Growing slices had been 5% of the profile, and hashing 7% of the lock. |
| A replay that stands aside while the tail shrinks | Kept. Its first form waited on a clock that a test had frozen, and so hung that test. |
| One gear, with `GOGC=50` | Kept, and one gear fewer. A laptop in a busy camp had spent a fifth of its time collecting. |
| No replay for the first receipts, unless a reader needs them | Kept. That replay ended after 7.6 to 10 s, at a different time at each replica, and reads waited up to 1.8 s at p99 for the slowest. They now wait 0.12 to 0.20 s. The price is that on `geo` only a client that waits for its write hears before the log. Events, changes and other reads show such a backlog's results when it has settled. |

## Wrong guesses

- **We first timed this on VMs of 8 cores, and saw nothing.** There the camp is short of processor time throughout, so the link is never idle for it.
- **The first runs on a quiet machine were worse, at 15 to 19 s, and so was their control, at 13 to 16.** The returning camp was not to blame. The new [pacer](pacing.md) had starved the camps that stayed, after the benchmark's change of round trip.
  Their clients got results from receipts, so their p99 hid it. Only a table of every replica's lag showed it.
- **We hoped for bytes.** They are [at the entropy of the traffic](bytes-on-the-link.md), and what crews were shown costs half a second that no coding wins back.

## Only weighed

- **Coding a receipt as "as it was shown".** That would save about 1 MB of the 10 that go down. But the coder of one direction would depend on what the other had carried.
- **Keeping commits unapplied until a replay is affordable,** in place of a fork of the tables. That is the next thing to try for camps that are short of processor time. Retries, revocations and sessions all assume today that the head has been applied.
- **Calendars that are brought up to date only when somebody reads them.** That is a third of applying, and a sixth of the whole, and a replica would no longer notice at once that a commit is a double booking.
- **Segments as plain files,** which would spare most of Pebble's tenth. Release 0.1.0 must be able to open the folder after a rollback.
