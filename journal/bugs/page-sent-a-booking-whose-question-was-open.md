# A booking whose question was never answered was sent at the next visit

**Found by** the review of the clients at e9a4f496. 0.3.0 did not have it.

**Cause.** The next page [repeated the check](page-sent-an-unchecked-booking.md). If the reason for the question had gone, it sent the write.

**Fix.** The outbox notes that a question was shown, and the next page then always asks.

**Test.** `demo.TestABookingWhoseQuestionWasLeftOpenIsNotSentUnasked`.
