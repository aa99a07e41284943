# Where the time to settle goes

**Decision.** We shorten a return by finding what is in the way, one thing at a time, until that is the link itself.

**Figure.** The first core went from 32.2 s to 9.3, of which the link alone needed 7.9.
[The rebuilt core](second-design.md#what-it-cost) and [receipts](receipts.md#what-it-costs) have given some of that back.

**We would undo** any step whose gain does not pay for its code. We did so with the prelude and the layer.

**What is gone.** The layer, the prelude, early writes, ranges and pinned views gave way to [four rules](four-rules.md) and [a log of results](log-of-results.md).
Commit 3a356a2 is the last that has them.

## The steps

Single runs of `bench settle --size small`, on a busy machine and with different seeds, in the order that the work was done.
[docs/performance.md](../docs/performance.md) has the alternating runs.

| | `settle_s` | `link_floor_s` | what was in the way |
|-|-|-|-|
| [baseline](baseline.md) | 32.2 | 29.7 | 37 bytes a write on a 2 Mbit/s uplink |
| [columns](bytes-on-the-link.md), and the three changes below | 12.7 | 8.3 | voters replaying the backlog for their own clients |
| [a layer for short tails](replay.md) | 12.7 | 7.9 | the primary's lock; a replay at the camp that nobody would see |
| voters put the backlog off; the camp is told how far behind it is | 11.0 | 7.9 | one block in flight at a time |
| [a pipeline at the primary](primary.md) | 9.9 | 7.9 | the link |
| [signatures](signed-writes.md); from here on, the median of three quiet runs | 10.3 | 8.1 | the link, and two round trips before it is used |
| [a prelude](first-round-trips.md), and [fewer bytes](bytes-on-the-link.md) | 9.3 | 7.9 | the link; the download is now close behind the upload |

Before the prelude, the last 2 s were nearly all round trips: up to 0.2 s until the next attempt to dial, 0.6 for TCP, 0.6 for TLS, and 0.7 for the
last write to go up, commit and come back. We expected that once bytes were down we were done. In fact a link that carries
25,000 writes a second moved the bottleneck to the primary three times.

## Three small changes

- **Upload before the answer.** The protocol has the voter say what it holds before the camp sends, which leaves the uplink idle for a round trip.
  Now the camp sends up to 12,288 writes straight after its Hello. If the voter turns out to have fewer commits than the camp, both ends forget them.
  The first version cost more than it saved in two cases: the same writes went out on a second link whose voter answered first, and again after each
  drop. Now they go on one link, and once for each backlog.
- **Dial every 200 ms**, with attempts that overlap. While the link is down that costs nothing.
- **Stamps lose their milliseconds in a backlog.** They are up to ten bits of noise in an 80-bit write, and clocks without a link are no better than a second anyway.
  We first made all stamps coarse, which let the later of two blind bookings win; see [bugs](bugs/README.md).

We did not measure these three apart.

## Weighed and not built

- **Sending the office's dictionaries down**, where there is room, so that the camp needn't spell names out. They come to an estimated 27 KB of 2 MB.
- **QUIC or TLS early data**, to save one round trip. Go's TLS has no early data, and quic-go only NewReno.
- **Notices for a camp's own writes while it catches up.** Most now come back trimmed, and notices would save about 0.8 MB down. But a seal can't vouch for a mixture, so others' writes in those ranges
  would need their bodies, and every laptop would trim them. The upload still ends last.
- **Committing before the notes have arrived.** It would not stop the clock sooner, since every replica must serve the whole write.

## What the emulated link hides

With real packets the same return took about 18 s, and about 14 once the upload was paced; see [separate machines](separate-machines.md).

## Drops and crashes

The benchmark first placed its drops and its crash by the commit that the camp *served*. That stands still until near the end of a return,
so they came late and looked cheap. They are now placed by the commit that the camp has received.

A crash of the camp server halfway cost about a fifth more bytes, against a target of a tenth. What was in flight was lost twice: once with the server,
and once when the laptop that took over handed the uplink back a second later. Each new connection also learnt its dictionaries afresh.
[Resuming](resuming.md) tells how the second loss was cured, and what is left.

## Acknowledgements during the return

Once the link was full, the returning camp's `ack_p99_ms` had risen from the baseline's 57 to between 77 and 229, against a target of 100. We logged every
slow acknowledgement with what it had waited for, and found three things.

- **A range was applied in one go**, for 10 ms or on a busy machine 60, and a write needs the lock three times. A camp with a backlog shows its readers a pinned
  view, so nobody looks at the head. Its state may now lag, and is brought up in slices of 512 entries, while the link's reader decodes the next range.
  We weighed moving the head itself in slices, which would also help short tails, but a seal stands only for the end of a block.
- **A write waited for the history to be synced**, so that a restart would give the same result. A pinned view doesn't depend on the commits that were being synced.
- **The backlog was replayed just before it had all committed**, 0.5 executions a write that nobody saw. So a replay was put off whenever a quarter of the tail had committed, which [later went wrong on a thin link](when-to-rebase.md).

Two alternating pairs on a quiet machine, with a million reservations: `ack_p99_ms` from 109 and 83 to 16 and 36, reads from 75 and 59 to 9 and 35,
the camp's redo from 0.5 to 0.01, and `settle_s` unchanged. We did not measure the three apart.
