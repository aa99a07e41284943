# The rules keep worked time

**Decision.** From rules level 4 an edit changes only time from its moment on, unless it says `rewrite`. `internal/booking/past.go` finds the moment, and [the specification](../spec/edits.md#time-that-is-over) has the rule. We would change the exception for a camp's own dispatcher if crews often worked elsewhere than where their bookings were made.

## The problem

In 0.3.0 an amend replaced all of a booking's slots. The command line, `internal/phrase` and the page each added the past back, from their last read and by their own clock. Most findings about hours at 28fc2a94 came from that, and a caller with curl had no protection at all. An optional `keep_worked` would have left that default in place, so it was not built.

## Whose moment

A crew's edit counts from when it was made, since the crew acts on it at once. The requirement for anybody else's read: "A divert takes only the slots that it was granted, and time after its `committed_at`. A dispatcher's cancel or release takes nothing before its `committed_at`, short of an explicit `at`."

A first attempt applied that to every dispatcher's edit, and was worse than 0.3.0 in a dark camp. A dispatcher there booked for the wrong crew and cancelled at once. The slip was paid until the link returned, and kept the right crew out. A swap that both crews had worked for a day was undone.

The requirement's reason is that an edit can't take hours that were worked before it could have taken effect. Beside the crew it takes effect at once. **So the rule departs from those two sentences in one case.** Another's cancel, release, amend or divert counts from when it was made if

- the book, and the last write that gave the booking time, were accepted at the same site as the edit, and
- the owner's name is not of another site.

Each part alone was too wide. By the book's site alone, an office that is cut from the primary would take hours from a camp's crew. By the owner's name alone, a camp would take them from its crew that had driven off and booked elsewhere. "The book was still waiting at the edit's replica" is narrower, but misses a swap of bookings from before the outage. A dispatcher who owns the booking counts as its owner.

The sites are not in the state. Putting one into every row would have changed the commonest effect, and stopped every 0.3.0 replica at the first book. The primary reads them from its log instead, and only if the edit would take time that has passed. A primary that lacks one of those requests, as after a restore or with `--keep-log`, takes the edit for late, and so keeps the hours.

Whatever another takes, the export marks it as `taken_unseen` until the owner has acknowledged the change.

## What else the first attempt got wrong

| It showed as | Now |
|-|-|
| A second amend dropped the worked part of an extension that had lost a clash. | The accepting replica records which worked time rests on waiting writes, and the edit regains what is free of that. Regaining all that it was shown would let a stale view undo a dispatcher's correction. |
| A cancel of a lost book hid its hours from the export. | An answer takes the place of an earlier one only from its own moment. |
| An amend of the crew or the incident moved all hours. | The result records from when the labels count, and the export divides there. |
| A release that changed nothing superseded an earlier extension. | It ends that extension at its own minute. Simply not superseding would have billed the hours after the release. That is now one case of [a rule for all overtaken edits](overtaken-edits.md). |
| `rewrite` was dropped from a write that was made before the level was raised. | It is a hint that is recorded at any level. Level 3 ignores it, and rewrites anyway. |

## Level 3

A cluster stays at level 3 until an administrator raises it. Refusing to amend a running booking meanwhile would break the rolling upgrade. The replica can't add the past for its client either, since a retry elsewhere would then be another request. So `cmd/emberline/level3.go` and the page's `level3.js` restate what is over, only while level 3 is in force. They have the old weakness of a stale read or a wrong clock.

## Costs

- An amend of a running booking may record its answer in full, some 15 bytes a slot. The ticket of an amend or a cancel is 6 bytes longer.
- A 0.3.0 replica stops at the first cancelled booking that keeps hours, and says "upgrade needed". It refuses the ticket of an amend or a cancel from level 4.
- A dispatcher's amend that gives up another's time is never covered, since it may turn out late. The hold keeps other sites out all the same.
- A late cancel keeps the unit until its commit, so a booking that the dark camp has made in its place loses.
- Worked stretches count toward a booking's 32 slots. That number is also in the links' coding, in what 0.3.0 reads of a base, and in the room that a write leaves for its answers. So raising it takes new versions of those, and is not done.
- The command line asks for the status before an amend, a cancel or a swap.
- A script that corrected the past with a plain amend or cancel must now say `rewrite`.
