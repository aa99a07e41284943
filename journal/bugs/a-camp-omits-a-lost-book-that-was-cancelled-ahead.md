# A camp omitted a lost book that was cancelled ahead

xarchive-27. `TestACampListsAsAVoterOrSaysArchivedInRandomStories` showed it once in 150,000 wide stories.
A crew's cancel commits before its `pending` book, and a camp forgets both. An earlier amend in archived time then waits, and after it the book's retry, which was answered `rejected`.
A voter lists the booking as `lost`, with no slots in `was` or `now`. The camp lists nothing, where it should say `archived`. The crew counts on no slot in open time.

The retry's answer named no time, so the camp took the booking to lie wholly in archived time. Now such a retry keeps a booking that has a notice in doubt, whatever its time.
`booking.TestACampListsTheRetryOfABookThatWasCancelledAhead` fails without that. The cost is that such a booking is listed as `archived` until the retry commits. No committed result changes.
