# A Rebook that had waited undid a later change, and erased worked hours

**Found by** the review of the clients at e9a4f496. 0.3.0 did not have it. In a dark camp, Rebook also got no cover, and was rejected if the loss was acknowledged elsewhere meanwhile. A dispatcher's *Withdraw* of the request cancelled the rebooking, which had the same id.

**Cause.** [An earlier fix](page-replace-made-a-new-booking.md) made Rebook an amend of the lost book, to keep its note. That amend also applied to a booking that another phone had revived, and was dated back to its press.

**Fix.** Rebook is a book under the lost booking's request again. A second one is refused as `filled`.

**Not chosen.** `if_version` on the amend. It would have left the missing cover, and the acknowledgement.

**Cost.** The note is kept only from rules level 4, where a book takes over that of its request.

**Test.** `demo.TestARebookThatHasWaitedUndoesNoLaterChange`.
