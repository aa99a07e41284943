# A lost book's receipt undid a waiting amend's labels

**Found by** four of 731 seeds of `sim --mixed` at 134c5cee. It was in no release.

**How it showed.** Until its next rebase, a returning camp showed a lost book without the labels that a waiting amend had given it.

**Cause.** From rules level 4 such an amend relabels the row, and doesn't become its version. A receipt goes by the version to tell whether a waiting write has changed a row.

**Fix.** A receipt that would give such a row other labels waits for the next rebase. So does the rest of its stream.

**Test.** `booking.TestTheReceiptOfALostBookUndoesNoWaitingHandover`.
