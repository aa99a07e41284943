# Snapshots of most voters forked the log while a camp was dark

It was listed as a limit, and a reviewer (a model) showed with a script that it could be mended. The only voter, or two of three, were put back to disk snapshots while the one camp with a later commit was dark. They gave the camps five seconds, and then made T-14 final a second time. The same went for a file copy of a home that went unnoticed, and for `voters remove --lost` beside a voter that had been put back.

The cause was that a snapshot looks like a power cut, and we had required a power cut to heal while camps are dark. Now [voters that start cold wait for every site](../cold-voters.md), and voters that are declared lost count as cold.

`TestSnapshotsOfEnoughVotersWaitForTheOneCampThatKnows` and `TestRemovalOfALostVoterBesideASnapshotWaitsForEverySite` show it, and so does `known-bugs/limits/snapshot_of_the_only_voter_waits_for_the_camp.py` on real processes.
