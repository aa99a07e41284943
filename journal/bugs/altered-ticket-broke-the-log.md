# An altered ticket made the log unreadable

Found by the review of the rules at 28fc2a94. A release was retried with a ticket whose minute was 2^32-1. It committed, and from then on every page of the log that had it was a 200 with JSON that broke off. `audit` and the export of hours failed for good.

**Cause.** A ticket was read by the decoder of bodies, which bounds sizes and nothing else. JSON has no year after 9999, and the server encoded straight into the connection. The resource of a search was unchecked in the same way, as were both in a plan's steps.

**Fix.** A ticket's times and names pass the checks of a request's own fields, or it gets 400. The decoder is unchanged, so old logs replay alike, and their entries are shown with the last minute that can be written. An answer is encoded before its status is sent, and a failure is a logged 503. That costs one buffer of the answer's size.

**Test.** `FuzzWhatIsAcceptedCanBeShown`, `TestALogWithAnAlteredTicketCanBeRead` and `TestAnAnswerThatCannotBeEncodedIsAnError` in `internal/api`.
