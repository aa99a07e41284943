# An old mark hid an amend that had been set aside, and a change went untold

xreach-13. `TestRandomStories` showed it at the seed 9003727, with one `CLIENT` and a session. A crew acknowledges that its booking is gone, and is then answered `booked` for an amend to the slots that it first had.
Its next cancel is answered `rejected`, but commits first and is applied. That sets the amend aside. Since the amend's slots were those of the notice, it raised no doubt and left no trace.
The old mark, sent again, then ended the change, though the crew counted on the slots.

Now such an amend becomes the notice's `Learnt`, if that was the book or has a lower counter, so it outdates earlier marks. `booking.TestAnOldMarkHidesNoAmendThatWasSetAside` fails without it.
Some results of level 2 differ, though no format does. The random stories list no more bookings needlessly.
