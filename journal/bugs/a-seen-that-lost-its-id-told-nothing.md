# A seen that lost its id left its crew counting on a slot

xreach-9, wave-1. A crew acknowledged a dispatcher's tentative amend, and was answered `applied`. Another crew took the id of that `seen`, and the amend was rejected.
The crew counted on the amend's slot, but the list knew nothing of that. It had no change, or one that was past too soon. The simulation found it with `--owners --squatters --seasons --thief`, seed 31040154, under P9.

A `conflict` had no effect on notices unless it was a book, an amend or a cancel. Now the marks of such a `seen` end no change, but make one.
A camp lists it once the `seen` has committed, since only the primary tells a conflict from a retry.

The first mend fell short (wave-1). Such a `seen` leaves no fence, so an earlier amend that committed after it became the last word, and ended the change. It also passed over a mark with the slots that the owner had known before that amend.
Three writes were enough, and random stories with such a `seen` left 2 orders in 100 untold. Now it always puts the notice in doubt under its own id, whose counter outranks the amend. One order in 250,000 was left, as [xreach-8](a-mark-is-ignored-where-views-disagree.md).

`TestASeenThatLosesItsIDStillMakesAChange` and `TestASeenThatLosesItsIDOutlastsAnEarlierAmend` show them. It costs a change that has to be acknowledged again, which may then have the same `was` and `now`. The model allows that listing until the owner's next `seen`, and excuses no silence for it.
