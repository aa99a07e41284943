# The log says which answer a crew has heard

**Decision.** A copy of a write records whether its client declared it a retry. If it records `pending`, it also says how long the client would wait. A new crew or incident that records `pending`, and no wait, is answered `pending` even if its rejection is final in time. Only the timesheet reads these hints (`booking/sending.go`).

**Figure.** On the same 50,000 [stories](stories.md), those with a difference fell from 201 to 149, and those put down to two answers from 101 to 57.

**We would undo** the held-back rejection if the list of changes ever tells a crew of one before its book has arrived. The timesheet could then count every rejection from its commit.

## The problem

A crew books in a dark camp, drives to an office, and moves the booking to another incident. The office is behind its session, so the copy records `pending`. It commits as `not_arrived` a millisecond later, and at a lone voter that can be before the answer leaves.
One crew so hears `rejected` and stays with its incident. Another hears `pending` and goes to the new one. Both leave the same log, and the timesheet billed the new incident for both (story 6006302). With `wait=committed` the first history is no race at all.

| option | |
|-|-|
| Count a prompt rejection as heard. | Tried earlier, and worse. Most such crews hear `pending`, and no list tells them otherwise until the book arrives. |
| Add a second copy that records the refusal, as a retry with a ticket does. | The timesheet would need no change. But a replica would sign and save a write while it answers one, and every judge would have to learn of copies that no client sent. Not built. |
| List the rejection as a change at once. | The best for the crew. It needs a notice without a row, a revision of the rules, and the same in the model and the check. Not built. |
| **Give the answer that the copy records, and record a wait.** | Chosen. A client gets what it would have got had the commit come a moment later. The hint takes 3 bytes, and only in retries and in pending copies that wait. |

A crew that is answered `pending` can still read the rejection, and no read is in the log. That stays [a limit](../spec/limits.md#pay).

## Two copies in one second

The log has whole seconds, and a retry can share its first copy's. The timesheet then went by the order of commits, or took a refusal for the later answer. Two faults of the 50,000 stories from seed 7,000,000 came from such guesses: 7033590 had an hour in neither column, and 7044787 the wrong incident.
Finer times would not help, since two dark camps' clocks differ by more. But the clients already declare a retry at another replica, and the replica had only used that for its answer. Now it is logged. Where nothing orders two different answers, both are listed.

The exact order showed a fault that the wrong guess had hidden, 7033797. A relabel was `pending`, and its crew then acknowledged a change that showed the old incident. The timesheet took only slots from an acknowledgement. Its token has a sum of the labels in just this case, so the timesheet now looks for the row with that sum.
