# While its write was tentative, a camp misdescribed the change of a forgotten booking

archive-3. An amend that was answered `booked` was still waiting when its camp took a base without the booking. The camp told the crew that the new slot was lost, which was true.
But it called the change `lost`, with an empty `now`, where a voter said `moved` and named the slots in archived time. It listed it as such under every crew and incident, and it listed the waiting retry of a forgotten write where a voter listed nothing.
`emberlab sim --seeds 1 --from 7001598 --holds --thief --owners --seasons` met one more form: a different book under a forgotten id lent the change its own crew, so the first one's crew didn't have it.

Nothing at a cut-off camp says how the booking stands. To answer 410 for the list would hide this lost slot, which is [a worse bug](a-retry-of-a-forgotten-write-went-untold.md). To put the booking into every amend would cost more than the amend, and would still not say how it stood at the archive.
So the camp now says that it doesn't know. The rules flag each notice that may rest on something forgotten, and the list gives its change [the kind `archived`](../../spec/changes.md#after-an-archive), with no labels from the waiting write. The page and the command line say so in words, and still name the slot that is not held.
The commit [recalls the booking](a-camp-misspelled-the-change-of-a-forgotten-booking.md), and clears the flag.

archive-6 went with it. A camp had guessed from missing labels that it had forgotten them, and so listed the committed change of a turned-away book without a crew under every crew.

`TestTheTentativeChangeOfAForgottenBookingSaysThatItIsArchived`, `TestAnotherBookUnderAForgottenIDHidesNoChangeFromTheFirstOnesCrew`, `TestACampListsNoCommittedChangeUnderAnotherCrew` and `TestPageSaysThatItCannotDescribeAnArchivedChange` show it.
The simulation used to excuse any change of a booking that a waiting write had touched in this way. It now demands the voter's change or the kind `archived`.
That found a fault in the first form of this mend, which trusted a booking once it had been recalled; see `TestACampDoesNotGuessTheOrderOfAForgottenWordOnARecalledBooking`.

The cost is a new kind in the API, and a flag in notices at rules level 2 and link version 2. A camp also says `archived` of some changes that it would have guessed rightly, such as one by the retry of a forgotten edit of a live booking.
A waiting cancel or `seen` can still end at a camp a change with no slot in open time, which a voter goes on listing. A camp may leave those out in any case.
