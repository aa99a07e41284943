# A view that lacks what decides says `pending`

**Decision.** A view gives no result that rests on commits which it has skipped or forgotten. The write is `pending`. The change has the kind `pending` during a return, and `archived` after an archive (`state/undecided.go`, `booking.turnsOnForgotten`).
A dark camp still answers from what it has, since its view is a state that the log once had.

**Figure.** The simulation's comparison of a camp with a voter had four allowances for guesses, and the independent check had one. All five are gone. [The sweeps](sweeps.md#since-030) then found three cases that the rule had missed.

**We would undo** the kind `pending` if a receipt could be put in its place below the waiting writes cheaply, and came with the rows that it displaces.

## The problem

A camp has two sorts of partial view. In a return it has its own results ahead of the log, and after an archive it has a base without the old season. Each had its own guesses at what a voter would say. Where a guess proved wrong, we had mostly taught the judge to allow it.
So a slot was [booked twice](bugs/a-returning-camp-showed-one-slot-as-booked-twice.md), and a plan was [shown an alternative that it could not get](bugs/a-camp-guessed-at-what-it-had-forgotten.md). A view with [only an express copy](bugs/an-amend-passed-the-urgent-booking-that-it-saw.md) is a third sort.

## Options

| | |
|-|-|
| Decide a displaced write again, on top | Not built. It would come after writes that it precedes, and neighbours would differ. |
| Rebase at every receipt that displaces a write | Not built. A large return has hundreds, and each would replay the backlog. |
| Leave a displaced booking out of the list until the log comes | Its crew would drive to a unit that is another's. |
| Keep in a base how each forgotten booking ended | It mends one guess of three, and a base would grow with every season. |
| **Say `pending`** | Chosen. |

## What we got wrong

- **We first marked the booking, and not its writes.** A read found a write displaced through its booking, but streams were told only of the last edit. Seed 7110066 showed a crew `pending` that no event had announced. The replay now has the displaced steps, and both go by those.
- **A pending change can't have an ordinary mark.** The crew would acknowledge "no slots", and a true loss would then never be listed. So its mark is nobody's.
- **We left a forgotten version to the primary only for an active booking.** Seed 7120205 had one for a lost book.
- **Each new rule that reads an old row needs its case.** A book now follows the id in its `request` to that book's request, and a camp that had forgotten it booked what a voter rejects. Two fixed seeds showed that, and such a book is `pending` too.

## What stays

**The [merge of answers](merging-answers.md) stays,** though we had hoped to delete most of it. It no longer chooses a cause, and what it can't explain is `pending`. But it also decides *whether* a booking is listed, and which answers the next edit replaces.
Without it, every booking of a backlog would be pending between the receipt of its book and that of its amend. To put those receipts off until a rebase would hold up their whole stream.

**A settled camp may leave out a change that lies wholly in archived time.** Its answer says so in a header. To keep those would keep every booking that nobody has acknowledged, which is what an archive is to drop. A `seen` that leaves more than about a hundred forgotten bookings listed has no room for their rows, and the rest have the kind `archived`.

**Three cases still list what a crew may know.** In each, the other choice could hide a change.

| case | why |
|-|-|
| More than 31 answers about one booking are waiting where the mark is read | A mark has a bounded size, and [no digest of them is safe](names-of-answers.md). |
| A mark from one replica, after an edit at another | Nothing orders the two. The crew may have read the mark later, at a replica that lacked the edit. |
| A client waited for a final result that differs from the recorded answer | The log can't know that the result arrived. [A busy voter's sketch](the-ceiling.md#sketches) changes which answers differ, but a full view has such answers too. |
