# A replacement took the wrong labels and hours

**Found by** the review of the clients at f0f7bf1d.

**How it showed.** `book --instead-of` took the machine's incident, filled another incident's request of the same number, dropped the note, and billed the morning to both units.

**Cause.** Settings passed for typed flags, the request was always copied, and the needs were not cut.

**Fix.** Only typed flags relabel, a request stays within its incident, and the new unit starts when the old one is released. A start inside the worked time may mean an earlier relief, and is refused.

**Test.** `TestAReplacementKeepsItsLabelsAndTakesNothingElse`.
