# Changes are state

**Decision.** The rules keep a *notice* of what an owner knows of a booking, whenever that is not simply its present state. The list of changes is the notices that differ from their bookings,
together with the bookings on resources that are out of service. A mark spells out a state, and `seen` makes that state what the owner knows.

**Figure.** Notices add 0.38 bytes to each commit on a far link, or 0.20 if every write has `keep`. One takes about 34 bytes of memory.
In the simulation, no crew that went by its answers and the list was left with a wrong belief.

**We would undo it** if unacknowledged notices came to fill a laptop's memory. They would then go to the shelf once their time has passed.

**What is gone.** One value of what an owner knows has become [a set of open answers](open-answers.md). Commit 172bb3d7 is the last release that has the old form.

## The problem

What had changed was known only to the browser or the home folder that had made the booking. Another device of the same crew knew nothing, and neither did a dispatcher.
Followers have results but no request bodies, so they can't work out what a crew was shown. The primary must put that in the result.

## The effects

| effect | when | what it carries |
|-|-|-|
| `PutNotices` | The owner's write came out otherwise than it was shown, or was `pending`; a `seen` | the slots that the owner knows, a kind and a cause |
| `DropNotice` | The owner's edit came out as shown, and the booking had a notice | the booking |
| `TellOwner` | Somebody else amends, cancels or diverts | the booking and a kind. The state keeps the slots that it is about to replace |

An outage has no effect on notices, since one write can strand hundreds of bookings. It is found from the calendars when somebody asks.

## What we guessed wrong

- **That a mark could be a hash.** A crew in a cut-off camp acknowledges a tentative move to T-22, and at commit the booking stays on T-14 after all. The committed state never had a change,
  so a hash would match nothing, and the crew would drive to T-22. A `seen` must be able to *make* a change, and so the mark holds the slots.
- **That `seen` could remove the notice.** It leaves a short one, which says of which write the owner last learnt. Without it, an old mark or a late copy of a request would bring the change back.
- **That a duplicate needs no effect.** In the usual retry the first answer was lost, so the crew believes the second, and the second copy is the one that is a `duplicate`.
  Either may have reached the crew, so if they differ the notice is *unsure*, and stays a change until it is acknowledged.
- **That a retry which finds its first copy needs no record.** By then that copy's tentative result may have changed, so the crew is told something that no write records, and the commit may undo it.
  Such a retry is now accepted as a second copy, with what it is answered.
- **That a write without `shown` could be taken to know its result.** That spared the crews of release 0.1.0 a change for every booking, but a camp that was dark while the level was raised lost bookings and had an empty list.
  To take it to know its first choice would still miss a crew that was shown a fallback, a rejection or `pending`, and then got its first choice. So such a write counts as `pending`, if it commits at level 2.
- **That a cancel always comes out as it was answered.** Its `if_version` or a revocation can turn it either way. It now records a rejection, and the usual cancel has the same bytes as before.
  After one has failed, an amend ends that change only if its id shows it to be the later word. A failed cancel [now leaves a fence](bugs/a-mark-is-ignored-where-views-disagree.md) as well.
- **That the owner knows only what its write was shown.** One that waits for the commit knows the result instead. A book was shown a rejection, became final as booked, and was cancelled by a dispatcher: no net change, and a crew on its way to a tender.
  Another's edit now never ends a change that the owner's own write began.
- **That a result can't outgrow its request.** A `seen` with the longest ids made a result of over 16 KiB, which would have stopped the primary. A test now builds the largest.

The simulation found three more, each an order in which one crew's writes can commit:

- An amend is rejected because its booking has yet to come, and an older `seen` then ends the change.
- A second copy of an amend is answered `pending`, and an older `seen` ends that change.
- A later amend is shown slots and then rejected. An earlier one commits afterwards as it was shown, and removes the notice. A rejected amend supersedes nothing, so it now leaves a fence on the notice alone.

Torture found a fourth. A crew reset its session and sent a `pending` amend again, so that copy left no fence. It committed before its booking, and the crew's earlier amend then removed the notice.
An amend with a lower counter of the same client now leaves an unsure notice standing. With ids that have no counter, the case is still open.

A mark that was read before a later amend must not count, even if its own amend commits after that one. The state can't say whose a booked amend was, so the mark says whether the owner's last word was an edit or a `seen`.
After a `seen` of somebody else's edit, only the order of commits says whether the mark is stale.

A receipt of a `seen` can come ahead of the write that it acknowledges, and doesn't spell out a state that matched. The camp's view takes such a notice to be unsure, so whatever it makes of that write is listed.
It lists nothing if it rejects somebody else's edit that has in truth committed. The owner's belief is then the final result, and the view is wrong until the log comes.

We weighed ordering an owner's words by their stamps. But the log doesn't show stamps, so `audit` couldn't repeat such a decision, and the commonest case would come out wrong:
a crew sees a change, amends the booking, and only then dismisses the old notice.

## Bytes

These are 1.2 million results of the benchmarks' traffic, coded for a far link in blocks of 4,096, with the effects on notices and with those taken out.
200,000 were blind, and the rest were made in batches of 1,250, four of which were blind to each other.

| | notices put | dropped | without | with columns | at link version 1 |
|-|-|-|-|-|-|
| plain | 135,541 | 32,271 | 7.68 MB | 8.14 MB | 11.84 MB |
| with `keep` | 61,251 | 10,368 | 7.69 MB | 7.93 MB | 9.34 MB |

At link version 1 a result with such an effect goes as text. That is also how carried files have them.
One run each of `settle --size small` gave a `down_bytes_per_write` of 9.19 with notices and 8.37 without. The machine was so busy that the first run took 49 s to settle and the second 11, so they don't compare well.

## Planted bugs

Each was run on seeds 1 to 60 of `emberlab sim --owners`.

| bug | seeds that fail |
|-|-|
| Another's cancel is not told | 53 |
| `pending` is not recorded | 53 |
| A duplicate tells nothing | 13 |
| `seen` acknowledges the present state, and not that of its mark | 5 |
| A mark that is out of date still counts | 2 |
| The overlay doesn't undo a notice | caught from seed 4 on, by the plain replay |
| A checkpoint forgets the notices | none; `TestStateAgreesWithModel` now fails on it in 15 of its 40 seeds |
