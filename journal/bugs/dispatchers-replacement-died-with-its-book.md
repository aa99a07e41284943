# A dispatcher's replacement was lost with the book that it replaced

**Found by** the review of the requests at e5f7aa03. In a dark camp, `book --instead-of` gave a crew a free unit. The old unit was taken at the office, and the crew ended with neither.

**Cause.** Replace had become an amend, and only the amend of a booking's owner or maker outlived a lost book.

**Fix.** So does the amend or the release of any dispatcher, if it was answered with slots. One that is sent when the loss is known is still refused.

**Test.** `booking.TestADispatchersEditOutlivesACrewsLostBook`.
