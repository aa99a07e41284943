# A refused force cost a voter the requests of some commits

A tester (a model) restored one voter of three while the others had no power, and tried a force, which was rightly refused. Meanwhile the voter had fetched a camp's commits, which come without their requests. It never got those from the other voters, and as the primary it then passed over a crew's final cancel.

A force began to fetch before it was judged. Voters that are too few for a force now fetch nothing from camps. `TestAVoterThatIsTooFewForAForceTakesNoCommitsFromACamp` shows it.

This is mended only in part. A force that is refused because a site is not named, or that is broken off, still keeps what it has fetched, and so does a refused `voters remove --lost`. The whole fix is for a voter to ask the others for the requests that it lacks, as it does for their hashes.
