# A camp forgets a lost book that an amend revives

base-1. `emberlab sim --mixed --from 400892 --seeds 1` found it at d5bf5071, and `booking.TestACampLetsAnAmendOutliveALostBookOfAnArchivedSeason` shows it.

A crew is answered `booked`, and moves that booking to a later day with `keep`. The book commits as rejected, and an archive closes its time while the amend still waits.
The base left the lost book out. So a camp showed the amend as `rejected` with the cause `not_arrived`, and its slot as free, while a voter showed it as `booked`. It committed as at the voter.

**The fix.** A base keeps every row that is still lost, since that is exactly what the rules may yet read. Such a row leaves the next base once its owner has acknowledged the loss, cancelled it or revived it.

**The cost.** A loss that nobody ever acknowledges stays in every later base, as one row. We first refused the fix for that. But to drop the row after a further archive would only move the wrong answer, unless the rule gained an exception too.
