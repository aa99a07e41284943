# A rollback strands some of the page's waiting writes

xclients-9. **Open.** It is what is left of [upgrade-4](bug-open-page-dropped-bookings-after-a-rollback.md). After a rollback, a browser without a service worker opens the page of 0.1.0. That neither sends nor mentions the unsent writes of a crew that had signed out,
nor a second unsent write to one booking. They are sent after the next upgrade, by when the crew may have booked again.

That page has room for one unsent write for each booking, and sends all that it finds as whoever is signed in. So a signed-out crew's writes could be left to it only at the risk of their becoming another crew's.
Before a rollback, let each phone send what it has waiting. `TestReleaseOneSendsWhatASignedOutCrewLeft` shows it.
