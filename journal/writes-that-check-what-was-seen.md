# Writes that check what their author saw

**Decision.** Rules level 6 has three small fields: `if_unfilled` on a book, `if_versions` on a book, a cancel and a release, and a wider `leave`. [The specification](../spec/requests.md#what-the-author-saw) has their rules. They add no effect, so a replica of 0.4.0 follows their commits. We would undo the check on covered fills if crews turned out to drive to fills that an office had withdrawn more often than they got a unit which nobody wanted.

## The problem

Bayou's idea is that each write carries its own check. The dispatcher's tools read a row and wrote without one. Testers showed six ways in which that did harm: a withdrawn request was filled, old hours were filled, a divert took more than its dialog showed, both halves of a double were cancelled, a priority moved a fire, and an import revived a broken unit. Reading again just before the write closes a gap of seconds. In a dark camp the gap is the outage, so the check has to be in the write.

## What the existing means could not do

| For | We tried on paper | It fails because |
|-|-|-|
| A fill | A plan with `stands()`, or a step with `if_version` | A refused book neither stands nor has a version, before or after its withdrawal. A plan is also never urgent or covered, and old libraries send an offer's `book`, not a plan. |
| A divert | A plan that cancels the loser with `if_version`, and books | The loser is then cancelled and not diverted, so its need is not listed. A plan may not both edit and divert one booking. |
| Half a double | `if: stands(other)` | A booking that has begun is released and not cancelled, and then still stands. With `&& !free(unit, …)` it fails once the released unit is booked again, which is why it was released. |
| The same | A step that releases the other half at its own end, with `if_version` | That gives the other half a new version, which rejects its crew's waiting edits. |
| An import | `leave` | It serves for a unit's four fields, and is what the command uses below level 6. Attributes could only be replaced together, and an incident had no `leave`. |

## Choices within the design

- **A fill compares hours, and not the id under which the request is listed.** A crew that asks again lists the request anew, from a later minute on. By id, that would cost a dark crew a unit that it still needs. So the rule counts the units that are needed in each minute still to come. At first a request that changed only its kind passed, and a tester had a tender sent for a helicopter. Now a request that is listed under another book must also get its kinds. That needs no more bytes, since the fill's own first choices say which kinds it gives.
- **The check is left out while the listed book has not committed.** An urgent fill passes its camp's backlog, and an office's fill can pass a returning camp's. To make the fill wait for that book would have made urgent fills queue.
- **A stale divert is a clash, and not `changed`.** A book that is rejected as `changed` leaves no need, and the crew that was to have the unit would be on nobody's list.
- **A fill with the check is no word, whatever it is rejected for.** A refusal that stands is not judged again, and would have brought the withdrawn request back. At first only a stale fill was none. But then a dispatcher's refused try at other hours made her next try stale, and a try with another kind of unit changed what the request was for.
- **The check breaks a cover,** as another's cancel and `if_version` do. A covered fill whose request another booking has filled is still a double.
- **They are fields, and not hints.** A hint would need no question about the level, but a replica would drop it without a word.

## Cost

A fill grows by the listed id and 8 bytes for each need, which is about 40 bytes in all. The command line asks for the replica's status once more. The simulation sends all three fields with `--agency`, and 80 seeds of it with holds, plans and seasons found one disagreement, which was the model's: it judged a crew's rights to a service window before the check.
