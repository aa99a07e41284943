# A rollback stranded some of the page's waiting writes without a word

xclients-9. It was what was left of [upgrade-4](bug-open-page-dropped-bookings-after-a-rollback.md). After a rollback, a browser without a service worker opens the page of 0.1.0. That neither sent nor mentioned the unsent writes of a crew that had signed out,
nor a second unsent write to one booking. They were sent after the next upgrade, by when the crew might have booked again.

That page has room for one unsent write for each booking, and sends all that it finds as whoever is signed in. The storage looks the same to it whether the same crew or another signs in next, so a signed-out crew's write can't be left for it to send.
A second write could be left as an entry of its own, but that page would show it as a booking for good, and might send it before the first.

So each such write now leaves a note, in the form of a booking that the replica doesn't know. The older page shows it at the top: what may not have been saved, and who must check it and make it again. It changes the note when it has looked at it.
Today's page then gives the write up and says so, and otherwise sends it as before. `TestReleaseOneTellsOfWhatASignedOutCrewLeft` and `TestReleaseOneTellsOfASecondWriteToABooking` show it.
The crew has to make the write again, and another crew that uses the browser after the rollback sees the note.
