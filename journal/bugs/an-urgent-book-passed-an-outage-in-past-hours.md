# An urgent book passed an outage in hours that were over

**Found by** [a property test](../three-properties.md), in 2 of 20,000 stories. It was not tried on real processes.

**How it showed.** A dark camp took a unit out of service for a morning. An urgent book of part of that morning, made after it, was answered `rejected`. Its express copy passed the outage, and was booked for good.

**Cause.** The camp looked for a broken first choice only in time that is still to come. That is right for an amend, but a book's wanted slot may lie in the past.

**Fix.** A book queues for any of its hours.

**Test.** `TestAnUrgentWriteHarmsNoWaitingWrite`, "nor does it get one for hours that are over".
