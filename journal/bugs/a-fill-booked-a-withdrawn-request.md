# A fill booked a request that was withdrawn, or its old hours

**Found by** a tester, a model, in Chromium.

**How it showed.** A crew withdrew its request while a dispatcher had the preview open, and *Apply* booked it all the same. If the crew had asked for other hours, it got the old ones, and its new need left the list. At a cut-off camp the gap was the whole outage.

**Cause.** An offer's book said which request it was for, and nothing of what that had needed.

**Fix.** The book has `if_unfilled`, and is rejected as `changed` if the need differs; see [the design](../writes-that-check-what-was-seen.md). Offers carry it, and so does `fill` with named units. Such a fill is no word even if it is refused for a slot, or it would bring the request back. After an outage the handover lists it.

**Test.** `TestAFillNeedsItsRequestAsItWasListed`, `TestAFillBooksNoRequestThatHasBeenWithdrawn`.
