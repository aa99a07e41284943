# The primary waits for no absent write

**Decision.** An urgent write is two copies with one answer. The ordinary copy queues like any write, and the express copy passes the backlog.
If the express copy would lose a slot that its backlog may free, the primary logs it as `declined`, under no id, and the ordinary copy decides in its turn.

**Figure.** `bayou/waits.go` is gone, with its 222 lines, its two timers and its three limits. The voters' tails are empty however a camp ends (`sim.TestVotersSettleWithoutTheCampOfAnUrgentBook`).
On `thin`, behind 600 long notes, an urgent book that followed a declined one was final after 4.5 s, and the declined one after 10.4. Release 0.2.0 took 10.4 s for both, since its stream waited as a whole. That is one run of each, on a busy machine.

**We would undo it** if urgent writes became a large share of the traffic, since each now crosses the link and fills the log twice.

## The problem

A camp that is behind can't know which slot its waiting cancel will free. So its urgent book could reach the primary, meet the booking that the cancel would end, and be [rejected for good](bugs/urgent-book-passes-a-cancel-that-its-camp-cannot-place.md).
Release 0.2.0 kept such a write at the primary until the cancel came. But the voters can't tell a camp that is cut off from [one that is gone](bugs/an-urgent-write-waits-for-a-camp-that-is-gone.md).
The wait so needed an end after 30 quiet seconds, another after 48 hours, a third for writes that built on it, and limits for each replica and issuer. Each end could still give the wrong rejection, and [others could bring one about](bugs/others-can-end-an-urgent-writes-wait.md).

## The options

| | |
|-|-|
| Wait at the primary (172bb3d7). | A write that the voters hold can stay tentative for two days, and holds up its replica's later urgent writes. |
| Queue at the camp behind any write that could free a slot. | One waiting cancel ends all urgent bookings. That was tried for 0.2.0, and eight tests failed. |
| Have the camp send the write again when it hears of the refusal. | Not built. The link may be gone by then, and a book that comes after its own amend is too late. With both copies stored at once, the write's place among its camp's is fixed when it is accepted. |
| Decline every express copy that doesn't get what it was shown. | Not built. It would need no hint, and would spare `passed.go`. But a crew that has lost a clash would hear only after the whole backlog, and that is the crew in the greatest hurry. |
| **Decline only if the hint says that the backlog may help.** | The test is the one that used to begin a wait. It now runs on the result that has just been decided, so an express copy is decided once. |

## What we had to mind

- **The ordinary copy stands for the id at its replica.** The tail's index by id used to point at the newest copy, and dropped the id when any copy committed. After a decline a retry would have found nothing. An express copy now never displaces an ordinary one there, in whichever order they come.
- **A waiting client needs the express copy's receipt,** and the ordinary copy's later `duplicate` must not replace it.
- **A session names the ordinary copy,** since the other may be declined. Only a client that is given the final result is spared that, so that it can read at an office at once.
- **An urgent write of 0.2.0 has no ordinary copy.** To decline it would lose it, so it is decided at once, and may be rejected as if its cancel had not been made. Its crew is told.
- **A write from a replica that has only the express copy** can commit before the ordinary one, and find no booking. The old wait ended for such a write, and then gave the wrong rejection instead.

We first meant to delete the hint along with the waits. It is what keeps a true clash final at once, so it stayed.
