# An overtaken edit counts until the next one

**Decision.** From rules level 4 a later edit supersedes a booking's slots only from its own moment on. The earlier one still decides the minutes between its moment and that one, whenever it commits. [The specification](../spec/edits.md#writes-that-are-overtaken) has the rule, and `internal/booking/overtaken.go` the code. The primary finds the later moments in its log.

**Figure.** `booking.TestASessionsEditsLeaveTheSameHoursInAnyOrder` makes two to five amends, releases, cancels and plans at as many cut-off replicas, and commits them in a random order. All 500 seeds leave the hours that the order of making gives.

**We would undo it** in favour of moments in the state if voters commonly ran with a short `--keep-log`.

## The problem

[An edit changes only time from its moment on](worked-time.md), but it superseded earlier edits whole. So the time between two moments belonged to neither. At level 3 the later amend had restated that time, which hid the gap.

Three special cases had been built for it: a release that found nothing, a release whose time was over, and an amend that found the booking over. They shared one stored minute for each booking. A plan's step, an amend with a label, a cancel and a book each fell between them. All three are now deleted, with that minute.

## Where the later moments come from

| option | |
|-|-|
| One minute for each booking | What we had. With three edits, the first needs the second's moment and the second the third's. |
| A moment in each entry of [the order](order-belongs-to-requests.md) | Not built. Every edit's result would grow on every link, bases would change under replicas of 0.3.0, and a cancelled booking would have to keep its entries. |
| Let the later edit wait for the earlier | A write never waits for its session, since the camp may not return. |
| **Read the booking's history** | Chosen. The state still says *that* an edit is overtaken. Only *until when* comes from the log, and only if the edit differs from the booking in time that could be its own. |

A history may be incomplete, after a restore or with `--keep-log`. The later edit then stands whole, and the export marks the hours `shown_then_lost`. Guessing the commit's minute instead would undo a `rewrite`.

## What the test of orders found

Our first version passed every story that we had written, and failed at seeds 57 and 107.

- An earlier release that shortened a cancelled booking was taken for the write that had ended it. It then shut out the amends after it.
- The state forgets a booking's order when that ends, so a release cut the hours of a later amend. It now asks the history too.

By reading we then found a third: an overtaken edit that changes nothing is rejected, and must still bound the one before it.

## Other authors

Between authors the order is that of commits, and no clock overrules that for time to come. But a crew's release from a dark camp also took the hours of a unit that dispatch had sent since. We first thought of ending the release's span at the dispatcher's moment. For an amend that is wrong: the crew never heard of the dispatcher's unit, and worked its own all along. So both are kept, as far as they have passed.

That rests on two clocks. An extension and its cancel, seconds apart at two laptops, could look reversed, and the extension would be paid until the link returned. So it takes another site, and more than a minute.

## What the crew was told

A crew's edit counts from its making because the crew acts on the answer. A tester found the case in which that reason fails: the answer was `rejected`, the crew worked on, and the edit took effect hours later. Such an edit now counts from its commit. We weighed the same for `pending`, and left it, since an extension would then lose its hours until the commit.

The simulation made only one overtaken edit count in 120 seeds, since little time passes between its edits. `sim.TestTheModelAgreesOnEditsThatOvertakeEachOther` therefore holds the rules alone to the model, over 5,000 working days with clashes, guards, plans and diverts. Both were written by one hand, so it finds slips and not misreadings.

## Guards

The page names each edit's id as the next one's `if_version`, so overtaking broke the chain in both directions. `internal/booking/version.go` now lets through what only the author's own order has caused. One case stays strict: the named edit is on its way, and the present version is somebody else's. Only the missing edit could say whether its author had seen that.

## Costs

- An overtaken amend tries no fallback. It gets what it was shown, or the booking keeps what it has.
- A replica that has the later commit shows the earlier edit as `superseded` until that commits. It can then turn out `booked`.
- `booked` no longer implies an active booking, if its cause is `superseded`.
- Reading a commit that is in no cache takes about 0.3 ms. At first the primary read the history for each delayed edit of an edited booking. A return of 20,000 extensions and 20,000 releases then took 13.5 s in one run, against 0.7 and 0.8 s before. It now remembers when each booking's latest amend was made, and takes 1.1 to 1.2 s. A new primary still reads for bookings that were edited before its term. All runs were on a shared machine.
- The log gives a label one moment. The export of hours works out an owner's overtaken change of crew or incident from the writes. An overtaken handover, a dispatcher's change or a plan's step leaves the hours in between under the labels before both.
