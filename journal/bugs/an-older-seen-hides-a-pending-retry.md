# An older word hid the answer to a retry

archive-10. One copy of an amend committed as rejected. A dispatcher then cancelled the booking, and the owner's `seen` of that committed, though the owner had made it before the amend.
The amend's other copy, which was answered `pending`, committed last, and no change was listed. The simulation met that with seed 9400085 and all four options.
The same hid a retry that was answered `booked`, so that a crew counted on a slot that it didn't have. An earlier amend in the place of the `seen` did so too.

The rules went by the order of commits, in which the owner had learnt more since the first copy. That is sound only if the first copy has left a notice, which sets earlier words aside, and a rejected one may leave none.
The retry's answer is now told, unless a counter shows the other word to be the later. The first mend was narrower, and [left siblings](late-words-of-an-owner-hid-its-last.md). An amend whose id has no counter to compare is still taken for the later.

`TestAPendingRetryIsToldAfterAnOlderSeen` and `TestTheAnswerToARetryIsToldThoughAnEarlierWordCommitsAfterItsFirstCopy` show it.
It costs a needless change where such a copy commits after a later `seen` of another's edit.
