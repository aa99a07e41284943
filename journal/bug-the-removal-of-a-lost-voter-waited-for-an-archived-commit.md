# The removal of a lost voter waited for ever for a commit that a camp had archived

disk-22. Before `voters remove --lost` lets them elect, the remaining voters fetch every commit that a camp claims. A camp that has started from a base can't deliver those up to it.
It takes a follower that stops just after it has saved an archive, while the third voter is down, and then the loss of the primary. Commits stayed stopped until that camp was disconnected, although the follower's log had the archive as a proposal.

A voter that has fetched nothing for 30 s now reports the last commit that its log proposes, and nobody waits for a claim that goes no further. The election then commits it.
A claim beyond all their logs means that a voter has gone back in time, and they still wait for that. `TestRemovalOfALostVoterDoesNotWaitForACommitThatACampHasArchived` shows both.

The report has a new field, which release 0.1.0 ignores, so beside such a voter the wait is as before. Only the numbers are compared, since a camp doesn't say the digest of its last commit.
A voter that has gone back unnoticed, and holds an overruled proposal for those very numbers, could therefore commit that. The guide names this risk, and disconnecting the camp had it too.
