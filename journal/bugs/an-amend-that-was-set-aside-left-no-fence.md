# An amend that a counter had set aside left no fence, and its loss went untold

xreach-10. `TestRandomStories` showed it with `-stories 1 -stories-from 806750 -stories-wide`. In one session a crew cancels, amends under another `CLIENT` and is answered `booked`, and sends a second cancel that is answered `rejected`. These commit in the reverse order.
The second cancel takes effect, and is listed. The amend is rejected, and its lower counter sets it aside. It had been answered with the slots that the crew was already taken to know, so it put nothing in doubt, and left no fence.
The first cancel then passed for the crew's last word, and ended the change.

Now an amend that was answered with slots and is set aside puts a booking that is gone in doubt, and so leaves its fence. `booking.TestAnEarlierCancelUnderAnotherClientHidesNoAmendThatWasSetAside` fails without it.
It costs a fence in such a result, at rules level 2, and only a mark that was read after the crew's last write ends that change.

A first form left the fence without the doubt, wherever `was` agreed with the answer. That hid a change which had been told before. The amend may be a lost copy whose retry was answered `rejected`, and its fence then silenced the earlier amend that the crew went by.
`booking.TestALostCopyThatAgreesWithAnOldMarkHidesNoEarlierAmend` fails with that form.
