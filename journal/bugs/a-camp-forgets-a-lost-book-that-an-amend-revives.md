# A camp forgets a lost book that an amend revives

base-1. **Open.** `emberlab sim --mixed --from 400892 --seeds 1` found it at d5bf5071, and `booking.TestACampLetsAnAmendOutliveALostBookOfAnArchivedSeason` shows it.

A crew is answered `booked`, and moves that booking to a later day with `keep`. The book commits as rejected, and an archive closes its time while the amend still waits.
The base leaves the lost book out. So a camp shows the amend as `rejected` with the cause `not_arrived`, and its slot as free, while a voter shows it as `booked`. It commits as at the voter.

To keep the rows of lost books in the base would mend that, but nothing would ever take them out again. Keeping them for one archive more has not been tried.
