# Voters asked the camps for commits just as they could have elected a primary

xearly-5. After a blackout one voter came back empty, and another was slow to recover. The moment it had, the two were a majority without a primary, so it took the newest commit from a camp, without the hash that its own log had.
The simulation found it, as it had xvoters-7.

A voter now says that it needs a primary only once it has been fit for an election for 2 s and has had none. `commit.TestVotersGiveAnElectionItsTimeBeforeTheyAskTheCamps` shows it.
A restored majority may wait up to 2 s longer.
