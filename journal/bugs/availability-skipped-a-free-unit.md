# Availability skipped a free unit between two pages

rules-13. If a unit of one page was booked before the next was read, the nearest unit that was left appeared on neither.

`next` was a count to skip. Now it is the distance and the id of the last unit listed, as other lists go on from an item.

`e2e.TestAvailabilitySkipsNoUnitBetweenPages` shows it. The cost is that `next` has another form, so a list that was begun at a replica of release 0.1.0 gets 400 if it is continued at a newer one, and the other way round.
