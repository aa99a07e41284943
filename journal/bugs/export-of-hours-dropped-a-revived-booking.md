# The export of hours gave nothing for a booking that a release had revived

**Found by** the review of the clients at 28fc2a94. Five final hours were listed as lost.

**Cause.** The export interpreted each edit a second time, and lacked that rule.

**Fix.** The log states each booking as a commit leaves it, and the export reads that.

**Test.** `exchange.TestTheHoursOfABooking`.
