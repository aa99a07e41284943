# A receipt goes on top of the view

**Decision.** A receipt is one more step on top of the tentative writes, as soon as it comes, unless it comes [in a flood](a-flood-of-receipts.md). The usual rebase later puts it before them. The hasty replay, which kept old results without asking the rules, is gone.

**Figure.** A camp returns on `thin` with 200,000 waiting writes. These are the seconds from a waiting client's final result to the same in a list, for its first write and its 20,002nd. Each row is one run, the old and the new side by side on a busy machine.

| backlog | | a list | a stream of named writes | reads: median, p99 |
|-|-|-|-|-|
| books | 172bb3d7 | 4.0, 11.2 | 4.1, 11.3 | 1.6 ms, 5.5 |
| | on top | 0.00, 0.04 | 0.06, 0.12 | 1.7 ms, 6.5 |
| a fifth are amends and cancels | 172bb3d7 | 1.3, 3.5 | 1.4, 3.6 | 1.5 ms, 6.6 |
| | on top | 0.02, 0.02 | 0.05, 0.10 | 1.5 ms, 16.3 |

No read was refused. The p99 of 16 ms is from before a reader's share of receipts was cut from 15 ms to 2. Run again after that, it was 9.0 ms beside the old 7.8, and the worst read took 71 ms beside 43.
On the benchmark's traffic a receipt takes 8 to 10 µs on that machine, where to decide and apply a write takes 12 (`BenchmarkReceipts`, `booking.BenchmarkDecide`).

**We would undo it** if crews were misled by a tentative result whose booking has lost its slot to a receipt. That lasts until the next rebase, though the list of changes has it at once.

## The problem

[Lists and streams lagged behind a waiting client](bugs/events-told-of-early-results-late.md) by a whole replay, and by the rest between replays. A result was a difference, which was true only of the state that it was computed for.
Now a result states its booking's row whole, so it can go onto any state. What remains is to say which of two rows stands.

## Which row stands

The aim is the view that a new replay would give, with the receipts first and the tentative writes after them.

| the view has the row from | |
|-|-|
| an older commit, or the write's own tentative execution | The receipt's row replaces it. |
| a later commit | It stays. Receipts of urgent writes come first, so this is usual. An older receipt also gives up any slot that a later one has taken. |
| another write that is still tentative | It stays, or a crew would see its cancelled booking come back. But a receipt that ends the booking wins. |
| a write that was executed in the place of a receipt which can't be shown | The receipt's row replaces it. That write looks tentative, but has committed earlier. |

Resources and holds go by the same rule. The two notices [are merged](merging-answers.md). A tentative booking that loses a slot leaves all its slots in doubt, so that no cover rests on them.

Some results can't take back what their write did tentatively, as when a put is rejected after all. That receipt and the rest of its stream then wait for a rebase, which comes as soon as a session needs it.

## What we got wrong

- **The first version (378958e7) applied only bookings on top,** and left any other effect as it had been executed. A resource then stayed tentative after its move was final, and was missing if its put had been rejected tentatively.
  It also refused an older receipt whose slot a newer one had, and the view then called that write final without showing it so.
- **A cancel that had found its book rejected left no trace.** When the book's receipt said `booked`, the booking showed as active and final behind the crew's own cancel.
- **We then put such a receipt off until the next rebase (29dd6c3d),** and took that for rare. It passed every test, and the trial above. On the benchmark's traffic, against 200,000 writes from elsewhere, the stream stalled after 213 receipts in one camp and after 18 in another.
  The overlay now remembers such a cancel, and shows the booking as tentatively cancelled. All 200,000 receipts then go on top, in both camps. So a fallback that stops a stream must be measured on traffic with clashes.
- **A view on an old commit lacks the commits that a receipt follows.** To call its stream final up to there would let a read go back. The tail now notes the entries of its writes that have committed, and the view takes them as receipts when it needs them.

## Options that we didn't build

To keep all receipts in one sorted layer above the tentative writes would spare the rule for a later commit. But each new write would have to undo the whole layer.
To roll back to the write's own step and redo the rest is exact, but that write is the oldest in the tail, so it is a whole replay.

## How we know

`bayou.TestReceiptsThatConfirmTheViewShowWhatANewReplayWould` compares the view with a new replay after each receipt, over 150 random backlogs of every operation. It fails at its second receipt if a later tentative row is not kept.
`bayou.TestReceiptsOnTopOfTentativeWritesAreShownTruly` adds clashes, receipts out of order, rollbacks and rebases.

## What is left

A stream of the log without `ahead=true` still gives a final result only in its place. Its ids are plain commit numbers, which can't put an early result into a session, so a read at a neighbour could go back on it. Such a stream ends, and is resumed.
