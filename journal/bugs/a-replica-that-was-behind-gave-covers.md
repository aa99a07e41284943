# A replica that was behind, or low on disk, covered units that were taken

**Found by** the review of cut-off camps at 28fc2a94. A laptop that was low on disk took no commits and none of its camp's writes, and went on covering. A camp that lacked 17,000 commits when its link went did the same.

**Cause.** A cover asked only for the log up to the hold. What the replica knew that it lacked was dropped with the link.

**Fix.** One test, `reliance.current`, says whether the replica has all that it knows of, and a cover needs it. The commit that is owed outlasts a restart.

**Cost.** A camp whose link returns for too short a spell to catch up has no covers until it has. Its hold still keeps others out, if it is in force. Up to 5 s of lag is allowed, since a busy cluster always has commits on their way, and no camp would otherwise get a cover.

**Test.** `replica.TestAReplicaThatWasLowOnDiskCoversNothingUntilItHasCaughtUp` and `TestACampThatWasBehindWhenItsLinkWentCoversNothing`.
