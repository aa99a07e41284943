# A receipt's answers are merged with the view's

**Decision.** When a result comes ahead of the log, an answer stays open if both the result and the view have it, or if one has it and the other can't have replaced it.
The booking is then listed if an open answer differs from the row that the view shows (`state/early_notices.go`). `emberlab sim --receipts` keeps views in that state.

**Figure.** With `--owners --restless`, 128 seeds checked 9 views with receipts on top of tentative steps. With `--receipts` too, 96 seeds checked 11,745. Such runs found seven more faults.

**We would undo** the merge if a receipt could be put in its place below the tentative steps cheaply. Most of it would then go, but not the part for a book whose row has come first.

## The problem

A result states a notice whole, and so does the view. The view chose one of the two, and a row by another rule. Three faults were known, and each left a crew untold until the log came.

- It kept its own notice if that had a tentative answer, and so dropped the answer of an outdated mark.
- It took the receipt's if its own answers were only a book's, and so dropped a `pending` retry.
- A book whose row had come first recorded no answer at all.

Two seeds that looked like the third were other faults. In one, a stranger's rejected amend had stated a booking that was made for the crew, with no notice. In the other, a copy's receipt had come without any copy, and was left out whole.

## Options

| | |
|-|-|
| One more clause for each case | Not built. Whichever notice is chosen, the other has an answer that may be the crew's last. |
| The plain union | Not built. Each book of a backlog would be listed between its receipt and that of its amend. |
| Remember every answer that a tentative step replaces | Not built. It is exact, and would cost each tentative edit an entry. |
| Take an answer as replaced if the view has passed its copy, lacks it, and has a later word | Kept. Over 150 backlogs it lists just what a new replay does. |

A row that comes with no answer of its owner's counts as one that the owner has never heard of. That lists a few bookings needlessly, until the log comes. We have not timed the merge; a receipt that the view has nothing to add to skips it.

## Reaching such views

No time passes within a simulated step, so every tail fitted into one slice. A clock that ran on within a step would have moved all timers, and a step counts for 200 µs at most. So `View.SetStepCost` charges each step 0.2 to 3 ms.
The camps are also cut off and starved of commits again and again, and one in eight moves of such a view is read at once.

The plain replay uses the overlay's own `ApplyEarly`, so it agrees with any fault in that. `checkRowsThatStand` uses only the log and the results that the view gives.

| found, and mended | by |
|-|-|
| A `seen` or an amend of a booking that had lost all its slots to a receipt was tentatively rejected as `faulty`, and its answer went unrecorded. | what was heard |
| A book's receipt undid a tentative cancel of that lost book. | the rows |
| A tentative edit hid a later commit's row, and its own receipt then left the wrong one standing. That receipt now waits for a rebase. | the rows |
| A tentative edit of a later commit's row kept its slot against an older receipt. | the rows |
| A receipt added a twin of a resource that a tentative put had spelt otherwise. It too waits for a rebase. | the calendars |
| The mark of a result that could not be shown outlived its rollback. It also let an older receipt undo a cancel. | the plain replay |
| Beside a thief's stamp, a new write rolled back more receipts than one look redoes. It is now `pending`. | the session |

A book also clashed with its own row, if that had come first. We don't know how often the two new waits for a rebase occur on the benchmark's traffic; both need rare orders.

The judge of what was heard was wrong once. A crew may hear a final result that its copy doesn't record, and a view without that result can't know of it.

## Planted bugs

Each ran 14 seeds with `--owners`. These are the seeds that failed.

| bug | without `--receipts` | with it |
|-|-|-|
| a receipt replaces a tentative edit | 0 | 8 |
| an older receipt replaces a later one | 0 | 1 |
| a receipt that ends a booking loses to a tentative edit | 0 | 1 |
| a booking gives way untold | 1 | 1 |
| the receipt's answers are dropped | 0 | 1 |
| a rollback forgets its receipts | 0 | 0, and 2 once `checkNoReceiptIsLeft` was added |
| the view's answers are dropped | 0 | **0** |

So run a few hundred seeds after a change to the view. `booking.TestNoAnswerIsLostBetweenAReceiptAndTheView` has a story for the last row.

## What is left

Of 224 seeds with `--mixed --receipts` at c085a2c1, one found the last fault above. Another had not ended after 11 minutes, in `checkFinalRows` beside a thief's flood, so it and the six after it were not judged. The extra reads now stop at 2,000 writes.
