# A handover took its first crew's need along

**Found by** the review of the requests at e5f7aa03. One amend gave a unit to another crew at another incident, and the first crew's request left its incident's list.

**Cause.** An amend spoke for the request of the booking's owner before it. So a handover also replaced that crew's need with the new crew's hours.

**Fix.** A handover is no word about the first owner's request, unless it hands over the very book under which a lost request is listed.

**Test.** `booking.TestACrewWhoseUnitIsHandedOverKeepsItsNeed`.
