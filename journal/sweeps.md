# Sweeps of the mixed simulation

**Decision.** `emberlab sim --mixed` picks among all the flags, plans included, and any 10,080 seeds in a row have every combination. We trace each failing seed to its cause, and do not thin the judges to make seeds cheaper.

**Figure.** No sweep of that length has passed yet. Of 7,146 new seeds on nine commits, 22 failed. Three of those are still open: 700575, 701676 and 701719.
A seed takes about 5 s of a core on a busy machine, so 10,080 take about half an hour of 32 cores. The aim was 15 minutes.

**We would undo** the second half if the judges came to cost more than the replicas. They are 35 to 50% of a seed.

## The sweeps

Each was stopped when the product had changed, but for the last, which ran for 16 minutes.

| commit | from seed | seeds | failed |
|-|-|-|-|
| 74cfb311 | 600000 | 190 | 0 |
| 8f26766c | 600400 | 1,115 | 5 |
| ccf6f82c, from here with plans in every third | 602000 | 521 | 2 |
| b73ef3a8 | 603000 | 588 | 3 |
| 6d88af7f | 604000 | 869 | 4 |
| ab943d78 | 605000 | 1,119 | 1 |
| a9b48c27 | 607000 | 414 | 1 |
| 528c6bde | 608000 | 588 | 2 |
| 635c2dc4 | 700000 | 1,742 | 4 |

At 635c2dc4, `emberlab sim --offices --from 720000 --seeds 400` passed every seed.

## Faults in the product

These are mended, and each has a test that fails without its mend.

| seed | |
|-|-|
| 601133 | [A camp stopped for good](bugs/a-camp-stopped-at-a-conflict-under-a-forgotten-id.md) at a conflict of several rows under a forgotten id. |
| 603245 | [A learner that was wiped during its promotion](bugs/a-wiped-learner-blocked-its-own-promotion.md) stopped commits. |
| 604799 | A waiting book stayed `filled` after its rival was cancelled, because the read of the rival was missing from its footprint. |
| 601494 | A receipt that restated an archived booking took the slots of the booking that now fills the same request. |
| 601044 | A view's unfilled requests depended on when they had last been listed. A waiting withdrawal got its request's name at the first list, by when a receipt could have replaced its row. |
| 604703 | A second copy that was a conflict recorded again the answer that it shared with the first, after an amend had replaced it. |
| 600973 | A cancel under another name's id was listed as a change at a camp that had forgotten the id, and not at a voter. |
| 607124 | A camp took steps that had committed after the archive for those of a plan that it had forgotten. |
| 608317 | A pending retry of a forgotten plan recorded another step's answer at a camp than at a voter. |
| 608365 | A dispatcher's withdrawal brought a forgotten row back to a camp without its owner's change. |
| 602337, 603471 | The step of a plan was unknown in a view with the plan's receipt, if a missing commit had taken its id. It now reads as `pending`. |

The timed failover used to end at the election, in a cluster that was otherwise well. It now ends at the commit of a write that is made after the loss, and may meet dark camps or a return. That showed [one more fault](bugs/camps-hung-up-on-the-surviving-office.md) at once.

## Seed 700575 is not mended

`emberlab sim --mixed --from 700575 --seeds 1` fails P9 at 635c2dc4. A crew acknowledged a cancelled booking at a cut-off camp. After the return the change was listed again, and `was` had the slots of an older acknowledgement. The booking was right, and nothing went untold.

We printed the open answers at each step. The camp's view had nine: a committed mark, seven `pending` edits, and a waiting retry of that mark's `seen`. It condensed them into one, whose name is a hash of theirs, and the crew's mark named only that.
The log records no answer for a duplicate `seen`, which only the primary can tell from a conflict. So it had eight and condensed none, and the mark replaced nothing. `Notice.Condense` accepts this, but the spec says that one `seen` ends a change.

| option | why we did not take it |
|-|-|
| Let the judge keep a committed answer open if the mark's view may have had more than eight | We tried it, and the seed passes. But the judge would accept what the spec forbids. It already does so for answers that were waiting in that view (604434, below), which a whole mend should take back. |
| Record no answer in a view for a repeated `seen` | A `seen` that has lost its id would go untold while it waits, and any other difference between the view and the log would still do the same. |
| Let such a mark replace all that had committed in its view | That would mend `was` here, but the waiting answers would still list the booking again. |
| Keep the scope of all its parts in a tentative condensed answer, and put that in the mark | We think that this mends the whole kind. A scope holds eight names at most, so it changes the formats of marks, edits and notices, which we would not do just before a release. |

## Two seeds that are not traced

We have read only their reports, at 635c2dc4.

| seed | what is known |
|-|-|
| 701676, P4 | A laptop shows a booking as final, though a waiting cancel has changed it in that view. The cancel is under another's id, and the view has the receipt of its other copy, which is a conflict. The row is just as its commit left it, and both copies commit as conflicts. We guess that the receipt restates the row, and that the judge doesn't know this. |
| 701719, P9 | A laptop's tentative view lacks the `lost` change of a booking that was given to another owner before the laptop's base. The former owner's `pending` retry of a rejected cancel is waiting there. The change's old slots are all archived, the last ending just where open time begins. We don't know whether the product or the judge is wrong. |

## False alarms

| seed | what the judge did not know | what it now demands |
|-|-|-|
| 600426 | A receipt that fills a request takes the slots of that request's earlier booking. | Exactly that. |
| 602419 | A cancel can commit ahead of a book that is still tentative in the view. | The booking is final only if the commit states its row. |
| 603103, 604110 | A voter rejects the cancel or release of an archived booking, and applies that of a cancelled one. A camp has forgotten both alike, so a waiting plan may take another alternative there. | Only for such a plan, the comparison with a voter goes on from the camp's result. The plain replay still judges that. |
| 604434 | A view made one of nine answers, the ninth being another's edit that the log then rejected. | Waiting writes that left no answer in the log count toward the eight. |
| 605829 | A view had only the receipt of a retry that had committed after its booking was archived. | The existing rule for such retries goes by the archive, and not by the view's row. |
| 701187 | Two of a thief's twins differed only in when they were accepted. The ledger first saw their commit without its body, and guessed the one that the primary had not decided. | Nothing new yet, so the seed still fails. b774f73f and 008ae118 mend the judge, and were taken out again until the long tests have run with them. |

## What a seed costs

We profiled 80 seeds without plans at 74cfb311, which took 407 s and allocated 62 GB. The cheapest took 0.1 s and the dearest 32 s. About one in a hundred has a bulk of writes, and two of those took 39 and 147 s.
A seed of 10 s passes its replicas 250,000 to 600,000 inputs. No function has more than 3% by itself.

| share | |
|-|-|
| 28% | Judging tentative views: the plain replay 8, the list of changes 6, and rows that are shown as final 6. |
| 19% | Reading messages, and applying what they bring. |
| 13% | Choosing and encoding messages. |
| 10% | Ticks. |

| tried | gain |
|-|-|
| Letting a plain replay go on from the last one, and passing over a view that has not changed (3796085a), with the next row | 5% for 18 seeds. **We had guessed a quarter.** But nine views in ten have changed since the last look, mostly by a commit, so we took it out again. |
| Parsing the stand-in's papers once in a run, reading a commit's rows once, and listing changes once for two checks | About 3% by the profile. Kept. |
| No ballast, `GOGC=150`, or 400 MiB of ballast | 9, 31 and 27% slower, in one run each of four seeds. |

To halve the cost we would have to judge fewer views or simulate less time. Fewer seeds would be the same thing, and more honest.
