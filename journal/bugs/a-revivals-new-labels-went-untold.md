# A revival's new labels went untold

**Found by** the fixed seed 574 of the simulation, at d755d502.

**Symptom.** In a dark camp a dispatcher moved a crew's booking and changed its labels, and the crew then edited it. The book lost its slot, and the dispatcher's amend revived the booking. The crew's list had no change, though no answer had shown it the new labels.

**Cause.** A revival was recorded as an unknown answer, even if it also set labels. The owner's next edit replaces such an answer, but not the news of labels.

**Fix.** From rules level 4, a revival that sets labels or a note is recorded as news of those.

**Test.** `booking.TestAnOwnersEditLeavesTheNewsOfLabelsThatARevivalHasSet`.
