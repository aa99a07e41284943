# An emptied voter fetched the discarded log again

**Found by** the review of the changes to the voters' recovery.

**How it showed.** After a forced election, the two voters of the other office were emptied in turn, and each refilled from the other.

**Cause.** Voters were exempt from keeping a disputed log to themselves.

**Fix.** A voter without a primary does so too, once it has seen that the other log has one. Any meeting would not do, since a stray laptop could then stop an election.

**Test.** `TestVoterGivesNoDisputedLogOnceTheOtherHasAPrimary`.
