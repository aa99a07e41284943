# A revoked token left a change that could not be acknowledged

xthief-5. A second reader saw it in the code. A thief sent an amend under a crew's `CLIENT` with a very high counter. It was rejected as `token_revoked`, and rightly listed, since it might have been the crew's own.
But every `seen` under that `CLIENT` then had a lower counter, and was taken for an earlier word. So the change stayed listed until the crew drew another `CLIENT`. Nothing was hidden.

Counters now say nothing against a mark that names the last word, since it was read after that. `booking.TestARevokedWriteWithAHighCounterLeavesAChangeThatCanBeAcknowledged` shows it.
The counts of 180,000 orders of random stories are as they were, and no format changes.

A second reader found that **this mend can hide a change:** the crew's next amend is taken for an earlier word than the thief's, so if it is answered `booked` or `pending` and then rejected, a `seen` of the mark from before it ends the change, which without the mend only a `seen` under another `CLIENT` did.
