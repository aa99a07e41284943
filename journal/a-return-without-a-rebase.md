# A return without a rebase

**Decision.** A returning camp keeps its old view until its backlog has committed, and puts final results on top of that. It neither decides clashing writes again nor adopts its hub's replay.
A commit that somebody waits for goes on top like a receipt. No rollback undoes a receipt. A rebase is still an exact replay, so tentative results mean what they did.

**Figure.** The view then costs a laptop only its receipts, at 4.5 to 5.9 µs each where they took 7.5 to 9.8. That is 0.9 to 1.2 s if all 200,000 results come ahead of the log.
On a quiet machine [40,000 to 80,000 do](end-of-a-return.md), which we reckon at 0.2 to 0.4 s. The aim was 0.25 s. One move of the tail by either other design costs about 1 s more, and spares no receipt.

**We would undo it** if crews suffered from being answered on the old state during a long return. That state is renewed once a minute while the log catches up.

One run of `settle --size small` on a quiet machine, at 86044ee1 and so with much other work, gave a p99 of 47 ms for reads and **69 ms for acknowledgements, against an aim of 50**. That is 80 ms if four `pending` answers count as never given.
With twenty camps returning, the laptops of the camps that had stayed took 0.6 cores each while their tails were long. We have not traced that, nor run it again since the starving rebase was mended.

All other times here are processor time, on 32 cores with a load of 60 to 130. They are up to twice those of a quiet machine.

## The problem

A returning laptop spent 3.4 s of its 13.0 on the view: 2.4 on receipts, and most of the rest on a rebase and on writes that were lifted above each slice of receipts.
A replica with a short tail and any receipt also replayed both after every block, with nobody looking.

## Three designs

`BenchmarkDesigns` in f223c4b5 moves a camp's 200,000 writes over a million commits, on a history of 2 million. These are three runs. Adopting and deciding clashes were built only that far, in one process, with no messages.

| | a laptop pays, s | results that differ from the final ones | |
|-|-|-|-|
| Exact replay, for comparison | 3.2, 3.4, 4.0 | 0 | |
| The hub replays, and laptops adopt its results | 0.9, 1.0, 1.2 | 0 | The hub pays the first row, and sends each laptop 6 MB. Laptops would believe it on results. |
| Only clashes are decided again, in a new overlay | 2.3, 2.6, 3.3 | 34,000 to 39,000 | 36,000 writes are decided again. |
| The floor of that, in an overlay that stays | 1.2, 1.3, 1.6 | | Only those decisions, and 0.03 to 0.06 s of probing. It includes two system calls a decision for the timing. |
| No rebase | 0 | 56,000 to 60,000 | Each is corrected once, by its final result. |

**We had expected a fifth of the writes to cost a fifth.** They cost over a third, because a write that clashes is one that goes on to search.
That design also leaves three fifths as many results wrong, so many crews would be told of a move that then moves again.

Both designs buy a better guess for a few seconds, while the final results are already on their way. So we chose the third.

## What made that possible

| | gain by itself |
|-|-|
| **A waited-for commit counts as a receipt** (`View.Hasten`). A waiting client used to shorten the rest between rebases. | It is answered at once, and no rebase is needed. At a voter that [broke a promise](fault-runs.md#a-voter-showed-results-ahead-of-its-log), and is undone. |
| **Receipts are never rolled back.** A write that belongs before one runs above it. | Lifting goes, with its three special cases. Its rollbacks were 0.19 s of that profile, before the writes were redone. |
| **An overlay changes its rows in place** (0d88d50c), and finds them by pages of keys. A row that keeps its slots leaves the calendar alone. | Alone it was no faster, and its log for undoing took 17 MB more. |
| **Old steps are frozen,** which drops that log. | With the row above, 202,000 recorded receipts took 0.92, 1.06 and 1.18 s in place of 1.51, 1.59 and 1.97. On the bad-day mix it was 1.31 to 1.73 s in place of 1.86 to 2.57. |
| **A short tail with receipts waits for a reader,** unless a receipt is new. | Not timed. It could take a fifth of a core. |

[An earlier entry](receipts-and-rebases.md) refused to run a late write out of its order, since replicas would then show different winners. But views with receipts on top differ already, by when each receipt came, and a rebase is due for each.
The rollback of receipts had also given a wrong answer: a write undid results that its own session had been given, and was answered from that view.

## What is left of the clock

One rule remains: a rebase waits for seven times its estimated cost. It is held off while the log catches up behind a backlog, or while that shrinks.
The measured length of the last rebase, its correction for pauses, the guessed cost, the waiting client's rest and the replay that stood aside are gone.

**A rebase could starve.** It got a slice only when the shown view had nothing to do, and waited-for commits now kept that busy. A saturated voter stayed on one commit for 20 s.
A rebase now gets a slice each time, which also pays for all that has come since its last.

**We did not get rid of the clock.** A rule by counts never shows a lone commit behind a long tail. A rule by clashes doesn't either, and a dispatcher's cancel clashes with nothing.

## A neighbour's write

| | executions of each | processor time |
|-|-|-|
| Cut off, replayed after each message | 2.23 | 13 to 15 µs |
| Cut off, replayed when 2 ms have gathered or somebody looks (kept) | 1.05 | 9 µs |
| Connected, with a fifth of a core for replays (kept) | 20.5 | 2.8 to 3.0 s |
| Connected, with a thirtieth | 14.2 to 14.5 | 2.6 s |

The first two rows feed 50,000 recorded writes to a log that nobody reads, one stream in turn. A replica that is read after every message gains nothing.
The last two are `BenchmarkConnected` at 900 writes a second for 10 s, with a look at each, and include applying the commits.

**The connected case was not mended then.** A smaller share pins the view more often, and forking the tables costs most of what the replays save, while commits are shown 70 ms late.
To keep a result while nothing that it read has changed would leave the quarter of the cost that is applying. It needs [the layer's](replay.md) record of all that a search reads, and we [built it later](precedents.md).

## Accepting a write

The papers, the ticket and the log each encoded the request again. They now use the body that was last decided, and results are decoded into scratch space.
200,000 recorded writes in batches of 100 took 3.78, 3.87 and 3.95 s in place of 4.37, 4.42 and 4.85, and gave the same state.
Three encodings remain: one checks the size outside the lock, and the rules read a body once without the answer and once with it.
