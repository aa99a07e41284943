# A booking that yielded its request left no need

**Found by** the review of the requests at e5f7aa03. A covered book diverted dispatch's booking, and was then moved to another incident by an amend that its crew had made in the dark. The request had no unit, and was in no list.

**Cause.** Only a book with `divert` left needs. And had there been one, the crew's waiting cancel or amend would have withdrawn or moved it.

**Fix.** Any booking that a book diverts leaves its lost time as a need. An edit of the covered booking that was accepted before that one's commit doesn't touch the need.

**Test.** `booking.TestARequestTakesNoUnitFromAFinalOrACoveredBooking`.
