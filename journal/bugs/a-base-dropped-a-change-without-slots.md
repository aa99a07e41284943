# A base dropped the change of a book for open time

archive-5. A book for next week was answered `rejected`. Its owner amended it to today, was answered `pending`, and that was rejected too. After an archive the voters listed the change, and the camps left it out.
[The independent check](../independent-check.md#after-the-fixes) failed on it in two runs of five.

The change has no slots, and a book that is rejected as it was shown leaves nothing in the state. So the change had only the amend's time, and the base took it for one that lies wholly in archived time.
A base now keeps every change whose `was` and `now` are both empty, whatever its time. `TestABaseKeepsAChangeWithoutSlots` shows it.

Such a change, like that of any `pending` book that was rejected, now stays in every base until its owner acknowledges it. That costs its row and the results of its writes.
To keep the time of every rejected book would have cost far more.
