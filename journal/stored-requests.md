# A request is a row

**Decision.** Each owner's request is one row, with its need and the order of the writes that have spoken of it. At rules level 4 the rules read that row and state its new value. The list reads rows, and infers nothing.

**Figures.** On the bad day of `TestBytesOfAReturnDoNotRise`, a result takes 1.16 bytes to its own camp, against a limit of 1.15, and on the agency's mix 2.03 against 2.00. Those two limits were raised. The other 18 hold.

**We would undo** the short form below if far links stopped limiting a return.

## The problem

The list was worked out from a file of wants and withdrawals, in commit order. Six bugs had that cause. A withdrawal could not tell which wants came before it in its session, a release could not cut a want that the rules couldn't read, and a want could not follow a corrected incident.

## Options

| | |
|-|-|
| More kinds of entry in the file, folded at each list | Only weighed. The rules could still not read a need, and so could not send a fill to its row. |
| A key of its own for every row | Only weighed. Such keys never go to the shelf, so each refused book would stay in every laptop's memory. |
| Rows stated whole whenever a write has session lines | Built first. A new effect has no columns, so the bad day's replies rose from 1.15 to 3.07 bytes. Almost all of those results were amends of lost books. |
| **The old effect wherever it says the same, with the lines in an `Order` beside it** | Chosen. The rules apply the old effect to a copy of the row, and compare. So no list of cases has to be kept right. |

The row of a request without a number lies with the record of its book, and is shelved with it. Any other has a key of its own, as a numbered booking already had.

The old effect is also the upgrade: a log or a base of 0.3.0 fills the same rows as it is read. That release kept a want for each book. We first kept only the one that ends later, which [hid a sooner need](bugs/level-3-list-hid-the-sooner-need.md), so a row now keeps them all until a word at level 4. A base still has the old sort of row for each need. It lacks the order of the words, which only changes tentative results, since voters forget nothing.

## What counts as a word

- **A book that gets its unit is none.** If it were, every booking that dispatch cancels at the end of an incident would be listed.
- **An amend that was answered `booked` and then lost is one.** Its crew goes by the new hours. One that was refused at once is not.
- **Rows are per owner.** With one row for a number, any crew could withdraw another's need.
- **Cancels and numbered books now have session lines,** since the page and the libraries take a new `CLIENT` at each start. Only lines past their first epoch are stored, so the usual cancel leaves no row.

## A release that keeps nothing

A release with a later `at` was `applied` on a booking that had lost its unit, and that answer ended the change. We weighed leaving it `applied` and only sparing the change. The command would then still have reported success to a crew without a unit. So it is rejected, and cuts the need all the same.

## A covered book and its rival

The primary must know whether the rival was covered, and whether a dispatcher made it. It could read the rival's request from the log, but a camp has no requests, and would show its covered booking as lost during a return. So such results carry one byte.

The rival loses a final booking, so four things were weighed for a cover that its crew has since cancelled or moved. That edit comes later in the log, and the rules can't see it.

| | |
|-|-|
| Look ahead among the primary's waiting writes | The edit may not have arrived, so the result would depend on the link. |
| Give the rival its slots back when the edit commits | Not built. A diverted booking would become active again, which the state, the feed and three judges all take to be impossible. |
| Spare a rival that the same session made later | Chosen. It is the crew's own last word. |
| Leave the rival's time as a need, which edits made before the yield don't touch | Chosen for any other rival. Its owner is told and the request is listed, but dispatch must fill it again. |

"Before the yield" compares the edit's acceptance with the book's commit, to the second. A slow clock leaves a request listed, and a fast one can withdraw it.

## What the tests found

The seeded test against a small model (`booking.TestRequestsFollowTheirModel`) found four faults in the first version. The simulation's judge had been rewritten beside the rules, and had passed 191 seeds with them:

- A release still hid the loss of a book that was rejected as `filled` or with its plan. We had thought only of lost books.
- A request that had moved could not be withdrawn once its old number was used again.
- An amend of a lost book wrote its need to the incident that the request had left.
- The short form of a rejected release made its own retry look like a different write.

The simulation then found that a plan could amend a booking and fill its request again under another incident.

One wrong guess cost time. Replays decided up to 39% of their writes again, where the test allows 25%. We blamed the keys of rows that don't exist yet, and gave those one shared key in a footprint. That helped another test, but the cause was a read of the empty id.
