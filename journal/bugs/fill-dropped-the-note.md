# A fill dropped its request's note

**Found by** the review of the dispatcher's page at 28fc2a94. A crew's refused book said "bridge is out", and the booking that filled it had no note.

**Cause.** A refused book stored no note, and each client had to copy the note of any other. Only the page did, and only after a divert.

**Fix.** A book that may be listed stores its note. A book without one that fills an open need points to that note, so every client gets it.

**Test.** `booking.TestAFillTakesOverTheNoteOfItsRequest`.
