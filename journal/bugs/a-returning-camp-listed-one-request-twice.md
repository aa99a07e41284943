# A returning camp listed one request under two incidents

**Found by** seed 8030163 of `sim --mixed` at e34086e2. It was in no release.

**Symptom.** A waiting amend had taken a booking, and its request, to another incident. Meanwhile the office had diverted the booking, so the amend was rejected. Between its receipt and the next rebase, the camp listed the need under both incidents.

**Cause.** A receipt takes back a tentative write by stating the rows that it may have changed. The primary knows nothing of the request's row under the new incident, so that stayed.

**Fix.** The receipt of such an edit waits for the next rebase, and so does the rest of its stream.

**Test.** `booking.TestTheReceiptOfARejectedCorrectionListsNoRequestTwice`.
