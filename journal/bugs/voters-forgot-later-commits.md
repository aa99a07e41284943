# Voters forgot that there were later commits

Found by the reviews of the two offices and of the known limits at 28fc2a94. Voters said that they lacked final commits, and went on without them as soon as the camps' links dropped.

The evidence was worked out afresh from open links and from replies that lapse. A camp that is ahead now shows the voter a seal, and the highest commit and roster stay in its `commit.Record`. A primary that hears of such a commit gives up the lead.

`commit.TestSnapshotsOfAllVotersNeverForgetASealedCommit` and `replica.TestSnapshotsOfAllVotersRememberACampsSeal` show it.
