# The rules give a crew what it meant

**Decision.** With `keep`, a refusal stands, and an amend outlives its lost book. Time that is over stays with the unit that worked it, by the minute of the commit. Giving time back can't fail. A booking has an owner, whom a dispatcher may name.
The rules of 172bb3d7 did none of this.

**Figure.** `booking/book_test.go` and `booking/time_test.go` have a story for each.

**We would undo** the first two if dispatchers would rather have a refused request tried again. That belongs in a list of unfilled requests.

## The problem

The old rules were right by their own terms, and wrong by the crew's. A crew that was refused and had booked another unit got both. A crew whose book lost a clash lost the amend that had moved it to a free unit. A fallback booked a unit that never came, for hours that were over.

## Whose clock

A final result goes by the time of its commit, which is in the result, so that `audit` decides alike. A tentative one goes by the time of acceptance, which is in the body, so that a camp's replicas agree.
A fallback that was shown is kept as it was cut then, however late it commits: the crew has had that unit since.

## A refusal stands, but not always

It doesn't if the client waits for the commit, since it has not heard the refusal. Nor does one for time that is over, which a laptop's wrong clock may have caused.

## Revival

A book's result says `rejected` for ever, and a client that waited has heard that. So the owner is always told of a revival. A cancel or an acknowledged loss ends the chance of one: a crew that has accepted its loss must not get a unit from a phone that was dark for a day.

A release revives too, with the slots that its copy was shown to leave, all or none. At first it did not, so a crew that had worked the morning lost it from the record when another took the afternoon.
We thought that this needed a `keep` on the release. It doesn't: `keep` chooses between the answer and a better choice, and a release has no choices. One that was answered `pending` was shown nothing, and a lost book's row has no slots, so it can't revive.

## Worked time in the clients

A booking that had moved off a broken unit stayed `out_of_service` for good, because of the slot that it had worked. The state has no clock, and replicas must agree on it, so the API cuts the slots at its own clock and names those that are hit.
A flag in each slot would have made a booking's slots differ from its result's, which programs compare. A change keeps its timeless flag, since that says what its mark acknowledges.

The rules let the wanted unit lie in the past, so that a record can be corrected. So it is the command line, like the page, that adds the worked slots to an amend as needs, unless it is told `--rewrite`.
That has a cost: if the book then loses those very hours to a clash, the whole amend fails, and the crew is told.
The page had the same two faults in other places: its list of changes called such a booking out of service, and its form dropped the hours of a running unit that got no relief.

## Giving back

At first any amend within what the booking held got it. A crew whose unit had broken down, and which asked for the same window with a fallback, then kept the broken unit, where 172bb3d7 had moved it (fc529d3c).
Now only an amend for less comes first. One for the same slots tries its fallbacks, and keeps what it has if they fail.

## Owners

Answers say only slots, so a handover would go untold. We weighed adding the labels to every answer, which would have cost each notice their bytes. Instead another's change of owner or labels gives the owner an answer that says "unknown".
