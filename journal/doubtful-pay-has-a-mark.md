# A paid hour that is in doubt has a mark

**Decision.** The timesheet marks a paid row `in_doubt` if the log allows that its crew went by another unit, by none, or by another crew or incident. Before, only the hours that were *not* paid had marks.

**Figure.** In [the stories](stories.md), 8 of 100 paid hours have the mark, and the crew had worked three fifths of those just as they are paid. Those stories have far more dark camps and clashes than a fire does, and half of their crews never acknowledge a change.

**We would undo** it for labels if payroll offices stopped reading marks because there are too many. An agency whose crews hear of every change by radio gets one on all hours after a dispatcher's edit.

## The problem

The sheet listed the other unit of a doubt, and paid its guess in silence. That left nothing to see where the other history has no unit, as after a release, or the same unit under another incident. And a filter by unit or incident could hide the listed row.
So "1 story in 300 differs, and some hours go to another incident" had stood among the known issues. Most of those stories are cases in which two histories leave the same log. A better guess can't mend them, but a mark can tell payroll to ask.

The sheet already had, for each minute, all that a crew may have gone by: its last certain word, and every word and row since. It used only the union of their units. It now keeps them apart, and marks a unit that one of them lacks.

- **Our first version marked every hour before an acknowledged handover.** An acknowledgement speaks of all time, since the crew may have read the change long before, and one of a handover has no slots. It now casts doubt on earlier time only by a unit that it names.
- **Labels need a rule of their own,** since no answer shows them. An acknowledgement in a dark camp says nothing of a row that the camp may lack.
- **The rows of a crew's own slow backlog** would have marked all its later hours. They already listed a needless unit. A row is now passed over while its author's next write waits at the same site.

## A carried file

The log of a book that a stick has brought is the same as that of a link which came back. The camp shows the old unit in one history, and the new one in the other.

| option | |
|-|-|
| Log that a write came in a file. | The only exact way. But a commit has no place for it that release 0.4.0 would keep, and a write of the replica's own takes a new operation and a rules level. It would also miss a laptop that drives out. Not built. |
| Hold every word until its site next writes in touch. | A truck that writes once a day would be paid for a lost unit for that day, though its link was up and it showed the loss. Not built. |
| **Hold it only if the crew acknowledges late, and no longer than until its site writes in touch.** | Chosen. A late acknowledgement is a sign that the crew learnt late, whatever the reason. In a camp with a link, somebody's next write ends the hold. |

The hold is only for a crew that has had a word at that site, and not for a handover. Without those conditions the stories paid crews at the office for what a camp had shown somebody else.
The price is that a crew at a quiet site, which read its change at once and acknowledged it hours later, is paid for the old unit in between. Both units have a mark.

## A request in two places

We could always pay only the crew's own booking. But a crew that has read dispatch's booking, and then books again in the dark, may be working both, and the stories' crews do. So dispatch's booking is only listed if it was made after the crew's. The crew's session then has a waiting write, and no replica outside its camp serves it a current read. In the other order both are paid, with marks.

## Closed time

A late release has no hours to list, so "later commits only add listed rows" would have paid in silence for hours that the crew says it didn't work. Closed rows can therefore gain a mark, which may divide a row. Their hours, units, crews and incidents stay.

## What it costs

The package has grown from 1,238 lines to about 1,700. For 300,000 plain bookings it takes 5.1 to 6.1 s and 640 MB, where it took 3.5 to 4.3 s and 510 MB (`BenchmarkASeason`, three alternating runs on a busy machine). A booking with 5,000 edits takes as long as before.
