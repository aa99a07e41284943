# A write passed a duty limit with hours that it was not shown

**Found by** the property tests of one dark camp, which a model wrote.

**How it showed.** A camp refused a book as `over_limit`, and returned after its hours had passed. It was then booked, in 12 of 200 seeds, and those hours blocked the unit's coming ones. More rarely, one need moved to time that was not shown, and a later, shown need on that unit went unchecked.

**Cause.** Added time was counted from the commit, as if all that is over had been worked. And the exemption for begun work looked at one slot alone.

**Fix.** A write that had an answer adds time from when it was made. What it was shown is still exempt, unless an earlier need has departed from that on the same unit. A `pending` write counts from its commit as before, since its crew may have gone ahead.

**Test.** `TestADutyLimitBindsEveryBooking`, two stories.
