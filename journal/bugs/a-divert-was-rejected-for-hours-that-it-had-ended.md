# A divert was rejected for hours that it had ended

**Found by** a tester (a model) at 6c765525, who played one dark camp and compared each answer with its commit. A divert that left a unit 8 hours of 8 was rejected as `over_limit` when the link returned five hours later.

**Cause.** The check had its own copy of what a divert leaves, which counted the diverted booking up to the commit. The divert itself ends it when it was made.

**Fix.** The copy is gone, and the check asks `Rules.displace`. What that leaves depends on whether the book gets all that it was shown, which the first of several needs can't know. So it presumes that, and the first slot that departs from it has the earlier ones checked again. Such a result names revision 2 of the rules.

**Test.** `booking.TestDarkCampsAndADutyLimit`, "a divert does not count the hours that it has ended", and the story after it.
