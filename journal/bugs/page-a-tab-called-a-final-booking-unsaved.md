# A tab said "Not saved yet" of a final booking

**Found by** a tester (a model), in Chromium on release 0.4.0.

**How it showed.** A crew booked "any tender" out of reach, and opened a second tab. The tab that didn't send it kept its notice above the final card.

**Cause.** The tab that sent a write broadcast its sentence, and the others looked for that sentence in their notice. A search, a series or a refusal is worded otherwise once it has an answer.

**Fix.** The notice remembers the ids that it is about, and is written again from the shared outbox when one of them leaves. The channel is deleted.

**Cost.** The other tab drops its notice, and no longer says "Saved".

**Test.** `demo.TestNoTabSaysThatASavedBookingIsNot`.
