# The removal of a lost voter waits for ever for a commit that a camp has archived

disk-22. **Open.** Before `voters remove --lost` lets them elect, the remaining voters fetch every commit that a camp claims. A camp that has started from a base can't deliver those up to it.
It takes a follower that stops just after it has saved an archive, while the third voter is down, and then the loss of the primary. Commits stay stopped until that camp is out of reach, although the follower's log has the archive as a proposal.

**A mend was built, forked the log, and was undone.** A voter that had fetched nothing for 30 s reported the last commit that its log proposed, and nobody waited for a claim that went no further.
That compared numbers, since a camp doesn't say the digest of its last commit. But a voter that has gone back may have forgotten the primary that overruled those proposals, and they were then
[committed under the camp's numbers](bug-a-restored-voter-stopped-waiting-for-a-camp.md). An exception for voters that know of their restore left the same fork for those that don't. To guard against these is the whole purpose of the wait.

By numbers alone the two histories look the same: a camp claims commit N and delivers nothing, and a log proposes N. In one that proposal is the camp's commit, and in the other it is not.
A safe mend must have the camp say its digest, which is a change of the link protocol that we have not made.

`TestRemovalOfALostVoterBesideACampThatHasArchivedACommit` is expected to fail. It also tries [the remedy](../docs/operations.md#a-lost-voter-and-no-primary), and shows that the voters rightly wait if the follower's disk has gone back.
