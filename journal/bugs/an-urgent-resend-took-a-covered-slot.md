# Another camp's request, sent again as urgent, took a covered slot

**Found by** the review of cut-off camps at 28fc2a94. The covered booking was rejected as `same_site`.

**Cause.** The ticket had been shown that slot elsewhere, and the express copy passed the cover as a write of the hold's own site.

**Fix.** An urgent write queues if it could take a slot that a waiting covered booking has. We did not make every ticket need the hold's code, since a camp's own retry has none if the hold was made in the outage.

**Test.** `booking.TestAnUrgentWriteDoesNotPassACoverOfTheSlotThatItsTicketShows`.
