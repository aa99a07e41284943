# A replica forgot a revocation, or never heard of it

A tester (a model) found the first two in release 0.4.0. The third was listed among the limits.

- **A camp's server that was restored in the dark obeyed a revoked administrator.** His token got a carried file with the whole log, and revoked the crew. The final revocations were a note in the data folder, and went back with it.
- **A server that was low on disk never heard of a revocation,** though it was linked to the primary. It took no commits and no writes of others, and revocations travelled only as those. The same went for a replica that was too old for the log.
- **Cut-off camps with long backlogs traded no writes,** and so no revocations.

Revocations are now [kept beside the key, and travel by themselves](../revocations-by-themselves.md). A replica that has yet to catch up doesn't act on those of its own clients.

`TestARestoredOrWipedReplicaRemembersARevocation` and `TestAReplicaThatIsLowOnDiskTakesARevocation` in `internal/api` try every route. `internal/replica/revocations_test.go` has the cut-off camps, the replica that can't be sure, and forged notices.
