# For a minute after a dark server's restart, its camp booked past its hold

**Found by** the review of cut-off camps at 28fc2a94. Crews got their first choice outside the hold, uncovered, and lost it.

**Cause.** The server counted the minute from its own start.

**Fix.** A replica notes on disk that it is dark, and clears that as soon as it is in touch.

**Test.** `replica.TestARestartInTheDarkKeepsACampsCovers`.
