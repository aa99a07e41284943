# A late copy hid that an amend's retry was answered `rejected`

xtell-3. The same stories as for [xtell-1](an-old-mark-hid-an-amend-that-was-set-aside.md) showed it, and that mend's trail made it more likely. An amend's lost copy was answered `booked`, and the crew heard only that its retry was `rejected`.
Such a retry puts the booking in doubt if its first copy is the last thing learnt. But on a booking with a trail, a late copy of an earlier amend with the same slots took that place. So the crew was taken to know slots that it had never heard of, and a move to them went untold.

Now a retry that was answered `rejected` puts any booking with a trail in doubt. `booking.TestARejectedRetryCountsThoughAnEarlierCopyHasTakenItsPlace` fails without it. It costs a needless listing after such a retry.
A first form doubted every amend that was answered `rejected` and is superseded there too. A camp that had forgotten the trail then listed less than a voter, in 3 of 90,000 stories.
