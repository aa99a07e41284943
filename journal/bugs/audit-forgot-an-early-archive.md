# `audit` called a true log false after an archive with a later date

**Found by** the review of the core at 53f83f69, in its random load.

**Cause.** Past a missing body, the audit only checks that an amend has a slot for each need with time left. It took the commit for the latest moment, but no moment lies in archived time.

**Fix.** It also allows the time that the replica's status gives as archived.

**Test.** `audit.TestAnArchiveWithALaterDateMovesAnAmendsMoment`.
