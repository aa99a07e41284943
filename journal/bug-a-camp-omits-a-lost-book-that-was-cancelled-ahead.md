# A camp omits a lost book that was cancelled ahead

xarchive-27. **Open.** `TestACampListsAsAVoterOrSaysArchivedInRandomStories` showed it once in 150,000 wide stories.
A crew's cancel commits before its `pending` book, and a camp forgets both. An earlier amend in archived time then waits, and after it the book's retry, which was answered `rejected`.
A voter lists the booking as `lost`, with no slots in `was` or `now`. The camp lists nothing, where it should say `archived`. The crew counts on no slot in open time.

`booking.TestACampListsTheRetryOfABookThatWasCancelledAhead` is expected to fail. No mend has been tried yet.
