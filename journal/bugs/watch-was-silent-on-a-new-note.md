# `watch` said nothing of a new note on a booking that was listed

**Found by** the search of the clients and connectors at 28fc2a94.

**How it showed.** A dispatcher moved a booking, and then changed its note. `watch` told only of the move.

**Cause.** A change has no note, so the two looked alike.

**Fix.** When the mark of a listed change is new, `watch` reads the booking, and prints its note if that has changed.

**Cost.** One more read for each new mark of a booking that holds slots.

**Test.** `e2e.TestWatchTellsOfEachFurtherOutageAndLabel`.
