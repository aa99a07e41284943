# A plan is one commit whose steps are ordinary writes

**Decision.** A plan has one place in the log. Each of its steps, in every alternative, has an id, a recorded answer and an ordinary result, nested in the plan's.
So rows, notices, the order of edits, wants and receipts have no second set of rules. A plan is never covered and never urgent. [spec/plans.md](../spec/plans.md) has the rules.

**Figure.** The costliest plans that we could write take the primary 23 to 95 ms. The costliest single writes take 59 to 171 ms.
That is `go test ./internal/booking -bench 'CostlyPlans|Costliest'` at 16454d22, in one run on a busy machine.

**We would undo** "never covered" if crews in dark camps came to make most bookings as plans. A plan of one alternative without a condition could be covered when all its slots are.

## The problem

A write could ask only whether a slot was free. A dark camp that cancelled A to book B could end with neither, and two crews could not swap.
A batch is accepted all or none, but each of its writes is decided by itself.

## Options

Only the last was built.

| | |
|-|-|
| A commit for each step, tied together | A reader or a segment's end could fall between the two halves of a swap, and show a double booking or neither booking. |
| One result with the rows of the chosen alternative | A crew that was shown another alternative holds ids that the log would never mention. Telling it would take new rules. |
| **One commit, with a result for every step** | Steps that are not chosen cost bytes and a record each. In return a lost step is a rejected write, of which the crew is told by the old rule. |

An alternative is tried on a thin reader that hides what its steps give up and adds what they have got. An overlay would have been less code, but the rules run on overlays themselves, and may change nothing.

A cover would have to promise that no condition and no other step can fail, which a hold does not say. An express copy would have to know all that a condition depends on in the backlog. So a plan has neither.

## One answer for each booking

If each step spoke for itself, a booking that both alternatives cancel would be listed whenever the other one took effect. So a copy gives one answer about each booking: that of the step which was shown, compared with the result of the step which took effect.

## Work

All alternatives share one write's budget. Unlike another write, a plan is charged for every check, since 256 steps can make far more of them.
Two charges were missing at first. A search had to look past the bookings that the plan cancels (76e14697). And a retry was charged as any duplicate, though it settles all its steps again (6be5175f).

## Judging plans

`emberlab sim --plans` makes about a quarter of the writes plans. The model decides a step with its code for such a write, on its own calendars, and undoes an alternative that fails.
A search may have several right results, and the log doesn't show those of a failed alternative. So the model tries each way until one fails as the result says.

We planted nine bugs in the rules, and ran `--plans --owners --restless` from seed 1:

| planted | caught by seed |
|-|-|
| What a step gives up is not free for the others | 1 |
| `keep` doesn't put the shown alternative first | 1 |
| `holds` ignores the resource | 1 |
| `units` counts to one | 1 |
| An edit that is not chosen records no answer | 1 |
| A rejected plan leaves no want | 1 |
| Two steps may fill one request | 4 |
| The step that took effect speaks for the one that was shown | 6 |
| Other labels than were shown are no change | none of 35; `TestAPlanTellsOfEveryDifference` catches it |

`emberlab torture` sends no plans.

## What we guessed wrong

We thought that no code beyond the rules need know of plans. The rules did agree with the model from the first seed. Every fault was in code that took a commit to have one id.

- [A base listed a plan's commit twice](bugs/a-base-with-a-plan-was-taken-for-damaged.md), and every camp took it for damaged.
- A plan's receipt could not be shown if a commit that the camp lacked had taken a step's id (seed 59 with `--mixed`). It is shown now, and that one id reads as `pending` (seed 1155 at 16454d22).
- A step's event had the commit before for its id, so that a client would not resume past the rest. But an id is also a session token, and a read could go back on the step. With `ahead=true` the id now has a token. A plain id is only a number, so a plain stream repeats a plan's events when it resumes at that commit.

We also thought that "book in place of" was just a book and a release. But a booking that has begun stays active after a release.
So `stands` did not keep two people from replacing it, and the page's new booking was refused as `filled`. Both clients now name the version, and pass the request on only from a booking that has not begun.
