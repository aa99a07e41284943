# A fill dropped its request's note

**Found by** the review of the dispatcher's page at 28fc2a94. A crew's refused book said "bridge is out", and the booking that filled it had no note.

**Cause.** A refused book stored no note, and each client had to copy the note of any other. Only the page did, and only after a divert.

**Fix.** A book that may be listed stores its note. A book without one that fills an open need points to that note, so every client gets it.

**Cost.** The notes of refused books now cross every link. In `column.TestBytesOfAReturnDoNotRise`, a missed commit of the bad day takes 18.5 bytes where its limit was 16.35, and a commit of the agency's backlog at another camp 28.05 where it was 26.15. Three other figures passed their limits by 1% to 5%. We raised those five limits. To have the primary copy the note from its log would cost nothing, but a fill in a dark camp would then lack it.

**Test.** `booking.TestAFillTakesOverTheNoteOfItsRequest`.
