# A lone voter took its own roster for news

Found by the review of the known limits at 28fc2a94. It crashed after telling the camps of a roster and before keeping it, and never led again.

The camps' epoch was compared with the kept roster's. It is now compared with the newest in any log that has answered.

`commit.TestLoneVoterLeadsAgainIfTheCampsKnowARosterThatOnlyItsLogHas` shows it.
