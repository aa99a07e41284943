# An old mark replaced a later one that agreed with an amend, and a change went untold

xreach-12. `TestRandomStories` showed it with `-stories-wide`, at the seeds 904598 and 919549. A crew acknowledges one state, then another, and then sends the first mark again.
The log's order takes the second mark for older than the crew's own amend, whose slots it has. So the notice kept that amend for the last word, and did not count as acknowledged.
The first mark then met no acknowledgement that it had to follow, and replaced the second. Once the booking came to stand as that old mark said, nothing was listed.

Now such a `seen` begins a [trail](a-revoked-token-left-a-change-for-good.md), so a mark from before it lists the booking if its slots differ. `booking.TestAMarkThatIsSentAgainHidesNoLaterOneThatAgreedWithAnAmend` fails without it.
It costs up to 0.4 % more needless listings in the random stories.

This, xreach-10 and xreach-11 were all found in some 20 million new orders, so a longer search may well find more.
