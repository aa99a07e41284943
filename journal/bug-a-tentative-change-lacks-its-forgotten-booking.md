# While its write is tentative, the change of a forgotten booking lacks that booking

archive-3. **Open.** An amend that was answered `booked` is still waiting when its camp takes a base without the booking. The camp tells the crew that the new slot is lost, which is true.
But it calls the change `lost`, with an empty `now`, where a voter would say `moved` and name the slots in archived time. It lists it under every crew and incident, since it knows neither.
If the amend has no [hint of whose booking it is](bug-a-dispatcher-was-listed-as-the-owner.md), its author is taken for the owner. The waiting retry of a forgotten write may also be listed where a voter lists nothing, and a waiting cancel or `seen` may end a change that a voter goes on listing, though it has no slot in open time. All this ends when the amend commits, since [its result recalls the booking](bug-a-camp-misspelled-the-change-of-a-forgotten-booking.md).

Nothing at a cut-off camp says how the booking stands. To answer 410 for the list would hide this lost slot for as long, which is [a worse bug](bug-a-retry-of-a-forgotten-write-went-untold.md), and so would leaving this one out.
To put the booking into every amend would cost more than the amend itself, and would still not say how it stood at the archive. To keep it in the base is not to archive.

`TestTheTentativeChangeOfAForgottenBookingIsAsAtAVoter` shows it. To avoid it, archive only when no camp is cut off.

A sweep at a0dc8fd met one more form, in `emberlab sim --seeds 1 --from 7001598 --holds --thief --owners --seasons`. An owner used an archived id again for another crew, and the camp listed the tentative change under that crew, where a voter has the first one's.
`tellForgotten` has only the waiting write's labels. It now uses none; see `TestAnotherBookUnderAForgottenIDHidesNoChangeFromTheFirstOnesCrew`.
