# The writes that a revoked voter had accepted vanished

ids-1. Since [the mend of security-6](revoked-voters-key-archived-all-time.md), every replica drops the writes that rest on the word of a voter that is revoked with `--issued`. A voter signed its own clients' writes on that same word.
So an acknowledged write that had reached another replica was dropped, where it should have been logged as `rejected`, and listed among its crew's changes.

A voter now makes a warrant for its client's write, as a laptop does, and signs the write under that when it passes it on, to voters too. Such papers are good only for its own stream and that author, so a revocation need not end them.
Release 0.1.0 takes them for a voter's ordinary papers. `TestAWriteThatARevokedVoterHadAcceptedIsKeptToBeRejected` and `TestARevokedVotersOwnWritesNeedTheirWarrantsAndNotItsWord` show it.
It costs about 100 bytes in the tail for each write that a voter accepts. One that is not the primary also signs each request, and the primary checks that. We have not measured what that does to throughput.

The voter's own switch of a hold or raise of the level has no warrant, and is dropped. At first the clients' writes that followed it in the stream were then left behind a gap for good.
Those two now go into the voter's second stream, for which it had no other use. `TestNoClientsWriteWaitsBehindARevokedVotersSwitchOrRaise` shows it.

A write is still dropped if no copy has a warrant: its origin's disk is lost too, or it was accepted by that voter at release 0.1.0.
Such a write can't be logged. In one history a laptop accepted it and was then lost. In another the thief made it up, in the place and under the id of a write that a laptop in a dark camp has acknowledged.
The bytes are the same, and the camp may stay dark for any time. The first history wants a final `rejected`, and the second wants that place and that id kept for a write that must commit.
The crew is told as when a disk is lost: its session gets 503 until it is reset, and never a list without the write. `TestAReplicaDropsWhatARevokedVoterHasSignedAndNothingElse` checks that. Its other devices are not told.
