# A refused rebooking dropped the other days of a divert

**Found by** the review of the requests at e5f7aa03. Two days were diverted, the crew asked again for the first and was refused, and the second left the list.

**Cause.** A refused book replaced the whole need.

**Fix.** One that overlaps the time which a divert has taken replaces only that part. One for quite another time is still a new wish, and replaces all. At first the request also stayed listed under the diverted booking, and a review found that a fill then took its outdated note.

**Test.** `booking.TestANeedIsTheLastWord`, `booking.TestAFillTakesTheNoteOfARefusedRebooking`.
