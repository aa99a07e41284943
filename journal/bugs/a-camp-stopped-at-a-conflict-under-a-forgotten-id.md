# A camp stopped at a conflict under a forgotten id

sweep-8. A replica that starts from a base gives a forgotten id a stand-in record when a duplicate or a conflict shows it to be taken. But a result with several rows is first tried on an overlay, and that trial ran before the stand-in was made.
So a `seen` of two bookings, sent under an id that another write had before the archive, stopped every camp server and laptop at that commit for good. Voters went on.

Seed 601133 of `emberlab sim --mixed` at 8f26766c showed it. The stand-in now comes first for every result, and `booking.TestACampAppliesAConflictOfSeveralRowsUnderAForgottenID` guards that.
