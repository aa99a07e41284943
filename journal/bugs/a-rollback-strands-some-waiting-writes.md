# A rollback stranded some of the page's waiting writes without a word

xclients-9, xclients-20, xclients-21. It was what was left of [upgrade-4](open-page-dropped-bookings-after-a-rollback.md). After a rollback, a browser without a service worker opens the page of 0.1.0. That neither sent nor mentioned the unsent writes of a crew that had signed out,
nor a second unsent write to one booking. They were sent after the next upgrade, by when the crew might have booked again.

That page has room for one unsent write for each booking, and sends all that it finds as whoever is signed in. The storage looks the same to it whether the same crew or another signs in next, so a signed-out crew's write can't be left for it to send.
A second write could be left as an entry of its own, but that page would show it as a booking for good, and might send it before the first.

So each such write now leaves a note, in the form of a booking that the replica doesn't know. The older page shows it at the top: what may not have been saved, and who must check it and make it again.
If that page has not been in use, today's sends the write as before. Otherwise it keeps the write, and asks its crew whether to send it, under its old id. Only the crew knows whether it has made it again.
`TestReleaseOneTellsOfWhatASignedOutCrewLeft` and `TestReleaseOneTellsOfASecondWriteToABooking` show it. Such a write waits until the next upgrade, and another crew that uses the browser after the rollback sees the note.

The first mend had two faults. It gave the write up once the note had been shown, even if only another crew had seen it, so a rollback took a waiting write away (xclients-20; `TestARollbackTakesNoWriteFromACrewThatWasAway`).
And it knew of that only if the older page had looked the note up. That page also shows notes, and takes bookings, while its replica refuses all its reads. The write was then sent after all, beside the one that the crew had been told to make
(xclients-21; `TestAWriteIsNotSentAfterItsNoteWasShownWithoutARead`). Today's page now leaves a token that asks for nothing in the older page's session, which that page replaces at its first answer.
