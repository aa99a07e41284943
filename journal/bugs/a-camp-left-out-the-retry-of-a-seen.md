# A camp left out the change of a retried `seen` behind a cancel

xarchive-26. `TestACampListsAsAVoterOrSaysArchivedInRandomStories` showed it with `-stories 20000 -stories-wide`, in 7 of 120,000 stories. A crew's cancel of a forgotten booking waits at a camp, and the retry of an earlier `seen` waits behind it.
A voter rejects the cancel, whose fence shows that the first copy of the `seen` may have passed it, and so lists the booking. The camp applies the cancel, has no such fence, and listed nothing until the retry committed.

Now a camp says `archived` for any waiting retry of a `seen` of a forgotten booking, as it does for the retry of an edit. `booking.TestACampListsARetriedSeenThoughOnlyAVoterHasTheFenceBeforeIt` fails without it.
It costs such a listing where a voter has none, until the retry commits.
