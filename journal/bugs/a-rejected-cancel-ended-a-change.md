# A crew's rejected cancel took a dispatcher's cancel off its list

check-5. [The independent check](../independent-check.md#at-249ed48) found it with seed 995104. A dispatcher cancelled a booking. Its crew then sent a cancel with `if_version`, and was answered `pending`, and later `rejected`.
Neither answer says that the booking is gone, and no list said so either.

A cancel records its answer only if that is `rejected` at once. After any other the rules took the owner to believe the booking gone, and since it was gone, they saw no change. A client that waits for the commit could miss it in the same way.

Now a cancel that ends up rejected leaves a listed change as it is. One that is rejected before its book has come leaves the notice in doubt, so a book that then loses is listed too.
`booking.TestARejectedCancelEndsNoChange` shows both, and the model in `lab/model` now demands the first.

The cost is that a crew whose cancel was answered `applied`, and then rejected, is told that somebody else had cancelled the booking. Of 180,000 orders of random stories, 1,317 more were listed needlessly, and 38 fewer were untold. No format changes.

A second reader found no fault in it. No random story left a change that could not be acknowledged.
Another compared the two models on random logs. The new one demanded more at 6,202 of 2.1 million steps, and less at 8, as after a second cancel that loses its id. A third reader closed that gap, and the model then demanded less at none of 3 million steps.
