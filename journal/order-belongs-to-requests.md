# Order belongs to requests

**Decision.** Of one author's edits with one `CLIENT`, the lower counter comes first. With different ones, the lower epoch on a shared line does. A row keeps the highest numbers that have taken effect on each set of its parts, and an earlier edit is `superseded` in those parts.
It replaces fences, [numbered sessions](numbered-sessions.md) and [the narrowing of a retry's fence](bugs/a-retry-fenced-another-device.md), whose last form is at 172bb3d7.

**Figure.** `state/order.go`, `state/order_tree.go` and `booking/order.go` have about 420 lines with the migration. Two devices share no line, so replay-1 can't happen.

**We would undo it** if programs commonly went on from copies of one token, since those count as one session.

## The problem

A fence named positions in streams, and each replica derived it afresh from the session as it was by then. So a retry had a wider fence than its first copy, and other devices shared those streams. Each attempt to narrow it lost somebody's last word.

## Parts

A booking's parts are its slots, its release, its owner and each label, so an amend of the note supersedes no amend of the time. Releases have a part of their own: two of them give the same result in either order, and only a later amend of the slots must stop one.

## A row forgets nothing

The design said that nothing is capped. We built that first (2b51da40), and a second reader broke it in minutes. A session begins a new line whenever it has no write waiting, so every move of a tracker added an entry for good, and each later move read them all.
20,000 moves of one unit took 17 s. 500 amends with 64 made-up lines each took 27 s, at every replica.

| option | |
|-|-|
| Reject an edit at a ceiling, as fences did | A tracker would reach it in two hours, and never move again. |
| Begin lines at epoch 0, which needs no entry | A retry with its first session could then undo the edit that began the line. |
| Forget the oldest entry of the row | Moves would push out the put that a dark camp's earlier put must still lose to. |
| Forget the oldest of the same parts | Built, and last at 2b9322ec: 256 of each, and 32 first edits of lines. A late edit behind so many others took effect, and for a resource or a hold nobody was told. |
| Reject whatever a forgotten entry might follow | Only a clock tells such an edit from a new `CLIENT`'s first. A filter of the forgotten hashes fills up, and then rejects every new device. |
| **Keep all, in a tree** | Chosen. A row holds its latest 32 entries. Older ones go into nodes of 32, by three bits of their hash a level, once for the `CLIENT` and once for the line. |

Our wrong guess was that the entries were the cost, when it was reading them all. In `state.TestARowForgetsNoEdit` a row has 4,000 edits, and each answer is checked against all of them.
A base leaves out the tree of first edits, which gains an entry with each of a tracker's moves. A camp may then answer `applied` to a retry under `Emberline-First-Session` that commits as `superseded`, which is an ordinary tentative result.

`CLIENT`s and lines are kept as 32-bit hashes with the author's name. Two of one row's entries collide about once in four billion pairs, and the crew is then told of a superseded amend.

## A lost edit can supersede a later one

A fault run (seed 4711, five voters) had one amend called superseded with no later change. Its session had amended under `CLIENT` A at epoch 1, and then under B, which got epoch 2 and whose answer was lost four times.
The token so stayed at epoch 1, and the next amend under A got that. B's committed first, and superseded it. The crew's list of changes had the booking.

That is the known limit of a lost answer under another `CLIENT`, in the other order of commits. The judge allowed the undoing but not the rejection. It now allows that only for an edit that was never answered, of the same session and another `CLIENT`. It also no longer lets a retry supersede a higher counter.

An epoch that rose with every edit would give both amends epoch 2, so that the later one took effect in this order, though still not in the other. We have not built or measured that.

## Old fences

An old write's stream and number act as its line and epoch, and an old fence becomes an entry for each stream that it named. We ignore the old effect that narrowed a fence. That errs toward superseding, which is told.

**The change of the judge and of the specification at 0d8714ce is taken back,** since it was looser in one case and had no second reader. The case stays among the known issues.
