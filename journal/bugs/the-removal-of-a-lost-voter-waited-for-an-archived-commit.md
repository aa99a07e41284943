# The removal of a lost voter waited for ever for a commit that a camp had archived

disk-22. Before `voters remove --lost` lets them elect, the remaining voters fetch every commit that a camp claims. A camp that has started from a base can't deliver those up to it.
It took a follower that stopped just after it had saved an archive, while the third voter was down, and then the loss of the primary. Commits stayed stopped until that camp was out of reach, although the follower's log had the archive as a proposal.

**Fix.** A voter that is fetching from the camps now asks such a camp for its base (`replica/salvage.go`). Any part has the digest of the log at the archive, under the signature of a voter that had committed it.
If the voter's own proposals lead from its last commit to that digest, it takes them just as if the camp had sent them. The rule of when voters may elect is as it was, so they still wait if no log has those proposals.
A part that fails its check doesn't end the link, since the voters wait for a camp only while they have one.

**Tests.** `replica.TestRemovalOfALostVoterBesideACampThatHasArchivedACommit` and `TestVotersTakeTheProposalsUpToACampsBaseAndThenItsCommits` fail without the fix.
`TestVotersTakeNoOverruledProposalForACampsArchive` forks the log if either the digest or the signature goes unchecked.
`e2e.TestLostVoterIsRemovedBesideACampThatHasArchivedACommit` does the first with real processes. On a stalled machine the follower may hear of the commit in time, and the test then passes without showing anything.

**Cost.** No message has a new form. A camp now names its base to a voter that lacks the archive, and such a voter may wish for it. That costs the camp's uplink a part or a few, of up to 56 KiB each, once for each link.
A voter now ignores a part that it hasn't asked for, where it used to hang up.

**A limit remains.** A base proves nothing if its signer has been removed, and was revoked before the archive, so the voters then wait as before (`TestABaseThatARevokedVoterHasSignedIsNoProof`).
Whoever has that key can sign the digest of an overruled proposal, and his part is no different from an honest one. The same holds for that key's seals.
A revocation after the archive doesn't count, since a voter that lacks the archive lacks that too. So an honest signer must have kept its seat past its revocation, and the news of its removal must have outrun that of the archive.

**An earlier mend forked the log, and was undone.** A voter that had fetched nothing for 30 s reported the last commit that its log proposed, and nobody waited for a claim that went no further.
That compared numbers. But a voter that has gone back may have forgotten the primary that overruled those proposals, and they were then [committed under the camp's numbers](a-restored-voter-stopped-waiting-for-a-camp.md).
Nor would it do for the camp just to say its digest, since a thief can work out that of a proposal which was overruled.
