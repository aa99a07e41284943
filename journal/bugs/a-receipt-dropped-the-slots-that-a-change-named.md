# A receipt dropped the slots that a change named

**Found by** seed 30 of `bayou.TestReceiptsThatConfirmTheViewShowWhatANewReplayWould`, just before a023bbdc.

**Symptom.** In a dark camp a dispatcher gave a booking to a crew, and then released all of it. The crew's change named the slots that it had lost. When the handover's receipt came, the change named none until the release's receipt followed. A replica that had got the receipts first went on naming them.

**Cause.** A write that takes time from another's booking adds those slots, and their end, to the owner's latest open answer. Where a receipt and the view both had an answer, the merge took the receipt's, which was older than that addition.

**Fix.** If a later write's row stands in the view, the answer keeps what the view has added to it.

**Test.** That one. With the fix it passed 3,000 seeds, of which CI runs 150.
