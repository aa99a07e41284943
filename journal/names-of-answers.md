# An answer keeps its name, and whoever has heard it can replace it

**Decision.** A notice keeps up to 32 open answers under their own names. A session token names the answers to its last 16 waiting edits, so that a stale edit can replace them. A mark has a hash of labels that were still tentative.

**Figure.** Of 200 crews that roam between two cut-off camps with `stale=ok`, 84 were told what they knew. Now none is, and none goes untold (`replica.TestARoamingCrewIsToldJustWhatItHasNotHeard`).

**We would undo** the 32 if bookings with many open answers came to matter on a link, since each result states its notice whole. We have not measured that on uneven traffic.

All four faults below are in [the rule of open answers](open-answers.md).

## An acknowledged change came back

In [seed 700575](sweeps.md), a view had nine open answers and the log had eight. The view made one of them all, named by a hash of their names, so its mark named nothing that the log had. It can also be the log that has more.

| option | |
|-|-|
| Keep the parts' names only in a tentative condensed answer | That was our first plan. It misses the case in which the log condenses and the view does not. |
| One name for each stream, which stands for all its earlier answers | A mark may commit before what it names, so the name must be awaited. One made-up mark would then hide every later answer of that stream. |
| A digest of all the copies that a booking has met | It is exact at any number. But every duplicate would have to restate the notice, and one lost write would spoil the digest. |
| **Let answers lose what they say before they lose their names** | Chosen. |

Beyond 3 KiB, the earliest answers say "unknown" under their own names. Beyond 32, only the earliest two become one, which has the later of their commits. So a mark still replaces any number of committed answers.
No format changed but for the counts. The judge's excuse for seed 604434 is deleted.

A bound remains, at 31 answers about one booking that are all still waiting where the mark is read. It matters only if the log also meets other answers than that view, and it costs a second `seen`. A mark has a bounded size, so it can't name every subset of any number of answers.

## A roaming crew was told what it knew

An edit at a camp that lacked the same device's previous edit left both answers open. On real processes, 212 bookings were listed where 33 differed. [An earlier trial](open-answers.md#stale-edits) used the token's last write in each stream. That was unsafe, since it might be a dispatcher's write in a shared session, and it was useless to a crew with two bookings.

Both objections were to the names, and not to the rule. An answer that a token names was given before the request that carries the token, and that is all that the proof in package `changes` needs.
So the token now has the exact copy of each recent edit, beside a hash of its author and booking. That takes about 6 bytes each, while they wait. A made-up token can guess 16 names, which is fewer than a made-up mark can.

We also weighed letting an edit replace the answers of those that precede it by their counters. A client may send a lower counter later, and a thief may send a high one, so that would hide changes.

Three cases are still listed once: an edit whose answer was lost, one that had committed and left the token, and one that a reset has given up on. The simulation sends no `stale=ok`, so only the test above and the independent check exercise this.

## A note that was given again was a change

The independent check found this with an empty note that was erased. A row has only the id of the write that gave its note.

| option | |
|-|-|
| A bit in the row for "no note" | It mends only empty notes. |
| A hash of the note in the row | One booking in four has a note. Each would need an annex of about 25 bytes at every replica, on the path that applies commits. |
| The accepting replica compares, and records that | It is wrong when two dispatchers give the same note in two camps. |
| **The primary reads the old note from the log** | Chosen. It already does so for a duplicate's first result. |

A view still lists the booking while the amend is tentative. One write may fetch 32 notes, so that a plan can't read 256 segments.

## Labels that were acknowledged and undone went untold

We found this by reading, while mending the last. A dispatcher in a dark camp sends a crew to another gate, and the crew acknowledges that. If the amend is then rejected, the slots are as the mark showed, and nothing was listed.

To tell the owner of every such amend that fails would list bookings for crews that had never seen it. So a mark that is read while the news is tentative has a hash of the labels, and is itself news of labels if they differ when it commits. Other marks cost no byte more.
Such a mark that is sent to another replica, and commits before the amend, is listed once more. The simulation's judge allows this listing and does not yet demand it.

## A refusal after `pending`

A write's first answer was lost, and its retry was `pending`. That ticket carried what the lost copy was shown, so a stale camp took the crew to have heard it, and answered `rejected`. The first copy then got its slot.
A refusal with `keep` must stand, and this one could not. The crew can't know of a lost answer, so the first that it hears must count. The ticket now says both things: what the first copy was shown, and that its holder has heard only `pending`.

We could have given the recorded answer wherever the view agrees with it. But a second lost copy may decide the id with another.

## Why a plain event stream can't give an early result

Without `ahead=true`, an event's `id` is one number with two promises. A stream that resumes from it misses no commit, and a read that carries it never goes back on the event.
For a result ahead of the log, the first needs the stream's place and the second needs the result's commit. So an open plain stream ends when it has such a result, and gives it at once when it is resumed with a session that has read it.
