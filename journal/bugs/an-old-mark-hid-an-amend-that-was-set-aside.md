# An old mark hid the loss of an amend that had been set aside

xtell-1, xreach-13. Random stories with more cancels, kept marks and lost copies showed it, and so did `TestRandomStories` at the seed 9003727. A crew reads a cancellation and keeps the mark. It amends elsewhere and is answered with the slots that it had. Its next edit is answered `rejected`, and it then sends the old mark.
That edit commits first and takes effect, so its counter sets the amend aside. The amend agreed with the notice and left no trace, and the old mark then ended the change. The crew counted on a cancelled booking.

Now such an amend puts a booking that is gone [in doubt](an-amend-that-was-set-aside-left-no-fence.md), and gives a live one a trail. Either way the old mark lists the booking.
`booking.TestAnOldMarkHidesNoAmendThatWasSetAside`, `TestAMarkThatIsSentAgainHidesNoAmendThatWasSetAside` and `TestAnOldMarkHidesNoAmendThatWasSetAsideAndTookEffect` fail without it. It costs a few more needless listings where a crew's edits commit out of order.
