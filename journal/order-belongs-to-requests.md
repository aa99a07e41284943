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

## A lost edit superseded a later one

A fault run (seed 4711, five voters) had one amend called superseded with no later change. The epoch then rose only when the `CLIENT` changed. The session had amended under A at epoch 1, and then under B, which got epoch 2 and whose answer was lost four times.
The token so stayed at epoch 1, and the next amend under A got that. B's committed first, and superseded it.

**We tried the mend below, and [took it back](checks-before-0.4.0.md#a-testers-finds) before the release,** since it refused the edits of a program that had restarted.

Every request took the token's lines exactly one epoch further. A lost request and the next one go on from one token, so they get the same epoch, and neither supersedes the other.

| option | |
|-|-|
| Excuse it in the judge | Done at 0d8714ce and taken back, since the judge was then looser. |
| The epoch rises with every edit | Our first idea, and it moves the bug. A lost batch of three edits reaches three epochs beyond the token, and supersedes the next edit under another `CLIENT`. |
| The accepting replica's clock breaks ties | A lost edit at a fast replica would supersede later ones. |
| **One epoch for each request** | Chosen at first. Counters order a batch of one `CLIENT`. A batch of several gets a second line of its own, which the token doesn't keep. |

It gives something up. A lost edit under the token's own `CLIENT` used to precede the next one under another, by luck of the old rule. Now it can undo that one if it commits later, as the specification always allowed for a lost answer, and the crew is told.
No rule gets both: "A is lost, then B" and "B is lost, then A" send the same two requests with the same token. Of the two ways to be wrong, we chose the one in which no edit is refused for a later one that doesn't exist.
A program that goes on from an older token than its latest is now also behind its own edits of any `CLIENT` but its present one. A replica of 0.3.1 still places edits in the old way.

We feared a cost. Nearly every edit of a dark session now has an epoch above 1, and a cancel with such an epoch stores a row for its request. So we ran `emberlab bench settle --size smoke --camps 2 --laptops 0 --history 10000 --backlog 30000 --missed 20000 --link geo --no-model` once in each way, on a busy machine.

| before, and at 91c60cc6 | bytes up for each write | bytes down | a returning laptop's peak, in MB |
|-|-|-|-|
| usual traffic, `--stop-writes` | 12.17, 11.79 | 13.25, 12.98 | 136, 135 |
| usual traffic, writes go on | 13.81, 13.68 | 15.85, 16.12 | |
| no UUIDs, so one `CLIENT` for each session, `--stop-writes` | 11.60, 11.31 | 13.16, 12.72 | 132, 133 |

So it costs the link nothing, and memory nothing that this size shows. The usual traffic has 5% UUIDs, so its epochs were above 1 already. We did not count the rows, or the commits that leave the fast path of applying.
A first run with `--laptops 1 --history 20000 --missed 30000` had 24.3 bytes up against 12.0. It ran at a load of about 140, took 30 s to settle and had 13,000 more commits, so we put that down to the machine, and did not trace it.

## Old fences

An old write's stream and number act as its line and epoch, and an old fence becomes an entry for each stream that it named. We ignore the old effect that narrowed a fence. That errs toward superseding, which is told.
