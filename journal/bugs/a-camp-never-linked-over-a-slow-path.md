# A camp never linked while the round trip was 3.5 s

**Found by** the review of the links at 28fc2a94.

**How it showed.** Other traffic filled the modem's queue, and the link dropped once. No booking committed after that, though any program could connect.

**Cause.** Every dial was given up after 3.5 s, however many had failed.

**Fix.** For each address, one attempt at a time waits 15 s. The short ones still find the end of a cut first. A booking was then final in 8 s, at a round trip of 3.8 s.

**Test.** `TestADialOutlastsASlowPath`.
