# An old mark ended the change of a later amend for good

sim-1. A crew's amend waited in a cut-off camp, where the crew read a change that came of it. At another site it amended again, was answered `booked`, and then acknowledged what it had read.
The second amend failed. The old mark ended that change, so the crew went on counting on a slot that another had.

The rules ordered the two amends by their commits, and put one that has yet to come after all others. So the mark passed for the later word.
Now only counters order them. If they show the mark to be the older, it is ignored. If they show nothing, it leaves the notice unsure, and so ends no change.
Ignoring it then too would have been simpler, but a mark that is truly the later word must be able to make a change.

`TestAnOldMarkDoesNotEndTheChangeOfALaterAmend` shows it. A client without counters may have to acknowledge such a booking once more.
