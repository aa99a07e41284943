# An older `seen` hides the result of a `pending` retry

archive-10. **Open.** One copy of an amend commits as rejected. A dispatcher then cancels the booking, and the owner's `seen` of that commits, though the owner had made it before the amend.
The amend's other copy, which was answered `pending`, commits last, and no change is listed. The owner rightly takes the booking to hold nothing, but is not told by the list that its amend has failed. A sweep met it once in 200 seeds.

`repeat` in `booking/tell.go` goes by the order of commits, in which the owner has learnt more since the first copy. No mend has been tried.
`TestAPendingRetryIsToldAfterAnOlderSeen` shows it. Read the result of a write that was answered `pending`.
