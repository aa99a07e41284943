# Noticing an old data folder

**Every replica keeps a mark beside its key: the last commit and the last tentative write that it has synced.** A folder that falls short of
the mark serves no reads, and answers writes as `pending`, until it has caught up. The mark is one record of 28 bytes, overwritten after each sync of
the folder and itself synced at most every 5 s, and nobody waits for it. An acknowledgement took 0.74 to 0.80 ms with it and 0.71 to 0.83 ms without.
We would undo it if operators came to delete the mark as a habit, or if a disk were found that loses synced data in a power cut, since that locks a lone laptop out.

## The problem

A replica that finds no peer within a few seconds of its start serves what it has, since a lone laptop must be usable. So a cut-off voter that was
started on an older copy of its folder answered 404 for a write that it had shown as committed, and offered the booked tender as free.
Only a client with a session token was protected.

The simulation, `torture` and the independent check all gave replicas old disks. They missed this because each judged a read against its own client's
session, and never against what the same replica had shown to others. The simulation now keeps its own account of what each machine has synced, and holds every
answer to that. It also checks that no crash makes a folder look old. With the mark ignored, 30 of 50 seeds fail. With a mark that follows the log instead of the disk, 45 do.

## What the mark holds

- **What was synced, not what was shown.** Commits in a steady flow are shown up to 2 s before they are synced. A mark of what was shown would be ahead of
  the folder after any power cut, and a laptop with nobody in reach could then never serve again.
- **One tentative write.** A cut-off camp makes no commits for days, so a commit number alone can't tell its folders apart. Any older copy lacks the newest
  write, so one name is enough, and the record has a fixed size. We weighed a whole version vector, which has no bound, and a counter of syncs,
  which would mean nothing in a folder copied from another laptop.

## When the wait ends

The commits must be back, and synced again. They can always be fetched, unless a majority of voters was lost. For that, and for a replica that nobody can reach, the operator
deletes the file. We added no flag, because a flag would stay in the settings and switch the check off for good.

A tentative write may have existed nowhere else. So that wait also ends when the replica has run for 4 s and has caught up with a peer that serves reads, or with the commit group.
A stolen hub could withhold that word for ever, so a laptop that is the way to the primary counts as serving once its time to hold reads is up. He gains nothing, as he could always claim to serve.

A sole voter that is restored from a backup gives out the lost commit numbers again, and so passes its mark in the end with a different history. The mark has no digest to notice that, as
[it is outside the promises](../spec/voters.md#lost-majority) and its peers raise the alarm.

## What it costs

These are median milliseconds to an acknowledgement at a laptop, for 6,000 single writes to each build, sent in turns of 200, in three runs on a busy machine.

| no mark | written after every sync | written at most every 20 ms |
|-|-|-|
| 0.83, 0.78, 0.71 | 0.80, 0.79, 0.74 | 0.82, 0.79, 0.72 |

The pause gained nothing that we could measure, and lets the mark lag, so it went. We had added it because runs of one build after the other seemed to show a cost of 0.1 to 0.7 ms,
which did not survive taking turns.
