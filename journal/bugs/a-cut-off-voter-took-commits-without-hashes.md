# A restored voter that was only cut off took commits without their hashes

xvoters-7. The fix of commit-1 had a restored or empty voter fetch commits from the camps once it had been without a primary for 2 s, even if the other voters had one.
Such commits lack their hashes, so that voter could later take a different write under a known id for a retry. The simulation found it, in its check that a voter has every hash.

Voters now ask the camps only while a majority of them reports that it has no primary. A report has a new field for that, which release 0.1.0 ignores.

`TestRestoredVoterThatIsCutOffTakesNothingFromACamp` shows it.
