# Another's copy of a forgotten id hid the owner's change

archive-7. A camp had forgotten a booking, and somebody else's write under its id was waiting there. The owner then amended the booking at that camp, which listed no change where a voter did. `TestSeedsWithOptionsCombined` met it.

The camp took the waiting write's author for the owner, and gave the amend [the hint that the booking is another's](a-dispatcher-was-listed-as-the-owner.md).
It now gives no hint where only such a copy holds the id. `TestAnothersCopyUnderAForgottenIDDoesNotDisownAnAmend` shows it. It costs nothing.
