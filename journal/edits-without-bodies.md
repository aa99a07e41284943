# A result stands in for a request that the primary lacks

**Decision.** Where the rules read an earlier edit whose body is gone, they make a stand-in from its result and from the booking's row before it. No format changes, and no result is stamped, since the aim is the result that the body would give.
We would replace it by facts in the result if a link version had columns for them.

## The problem

[Overtaken edits](overtaken-edits.md) read the booking's history. A body is gone after `--keep-log` has dropped it, and for each commit that came back from a camp after a restore. The rules then skipped that edit or gave up the span.
So a final cancel was ignored, and a mere acknowledgement cost three worked hours.

## What the rules ask, and what a result says

| They ask | A result has |
|-|-|
| What sort of edit it was, and which parts it set | Its outcome, its row and its `Order` effect |
| Its place in its session | Its id, and the lines in that effect while the booking is active |
| Its moment | The minute of its commit. That is exact for a replica in touch, which is how most writes come to overtake others. A delayed one shows its moment if it changed running time. |
| Its site | Nothing |
| What an overtaken edit was shown, and its guard | Nothing |

## Options

| | |
|-|-|
| Put those facts into every result | Exact. But a book's site is asked too, so every result would have an attribute. A commit takes about 7 bytes on a far link, and attributes take the slow path at each follower. Not built. |
| Keep the bodies of cancels | It misses the restore, where camps have no bodies, and the book's site. |
| Take the commit's minute alone | It would undo a `rewrite`, which is why 0.4.0 gave the span up. The row before the edit shows how far back it reached. |
| **A stand-in** | Chosen. |

## What failed

We first let the stand-in count as time that another site has given since. The model disagreed at seed 683. The primary skips that reading if it remembers that no amend was made later, and it remembers the true minute. So the result depended on who had been the primary. That one rule still reads only real bodies.

## What is left

Without the book's body, a dispatcher's delayed edit counts as late even at the booking's own site. A delayed edit of time to come counts from its commit, or from the start of that time. Both move only hours that are over, between a booking's slots and none. `TestADelayedEditCountsAlikeWithoutTheBooksBody` is expected to fail (past-2).
