# `watch --seen` acknowledged labels that it never printed

**Found by** a tester (a model), in 0.4.0.

**How it showed.** Dispatch gave a booking another unit and another incident. `watch` named only the unit, and acknowledged both. No line ever had a new crew, and with `--seen` none had a new note.

**Cause.** A line about a booking stood for its whole change if the slots matched. A note was printed only for a change that had been listed before. It was also read with `peek`, which began again at the first URL and took a stale answer in silence.

**Fix.** Each newly listed change is followed by a line with the booking's incident, crew and note, and later by any that differ. They are read within the session, before anything is acknowledged. A client from `AllowStale` now shares its origin's choice of replica.

**Not chosen.** To keep the labels in the profile, and print only what differs. A crew that moves its booking from Cedar to Pine on another device, and is sent back to Cedar, would then be told nothing.

**Cost.** One more line for a changed booking with labels. A label that is removed by the same amend that changes the slots is only left out of that line.

**Tests.** `TestWatchNamesTheLabelsThatItAcknowledges`, `TestAClientThatAllowsStaleAnswersStartsWhereItsOriginHasMoved`.
