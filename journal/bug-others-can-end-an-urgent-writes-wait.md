# Others can end the wait of an urgent write, which then passes its cancel after all

xorder-5. **Open.** This is what is left of [last-1](bug-urgent-book-passes-a-cancel-that-its-camp-cannot-place.md). An urgent book waits at the primary for a cancel in its camp's backlog. If the wait ends first, it is rejected or moved, and its crew is told.

Three of the endings can't be avoided. After 30 s in touch, or 48 hours without the site, a late cancel looks like a lost one, and a lost one must not keep the write from committing.
And an office's write that truly builds on the urgent one may neither pass it nor stop the office for as long as the camp is cut off.

Two could be. A crew's cancel or amend of the urgent book ends the wait, though the book is not that crew's and the write can do nothing to it. And a stolen replica can fill the 4,096 places with streams of one write each, so that honest streams give up too.
A stolen replica can also leave a waiting write of its own in its camp for others to await, and keep their waits going with old stamps until it is revoked.

No mend has been built. For the first, the primary would have to let a write pass the book that it names, which the promise of order forbids as it stands. For the second it would need to know which key each stream is from, and voters keep no signatures.
`replica.TestAStrangerCannotEndTheWaitOfAnUrgentBook` shows the first.
