# Replacing one of three voters made two offices for a moment

Long fault runs found it. The removal and the successor's promotion were two rosters. A crash between them left two offices, whose voters waited for the camps.

A learner that is ready now [gets the vote in the same roster](../no-voter-alone.md#replacing-a-voter). `TestALearnerThatIsReadyReplacesAVoterInOneRoster` shows it.
