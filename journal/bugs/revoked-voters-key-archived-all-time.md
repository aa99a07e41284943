# A voter's key that was revoked for good could archive all time

security-6. With the disk of a former voter, a thief signed an administrator's `archive` and gave it to the server of a cut-off camp. Voters distrusted that key only on links from laptops,
so they took the write when the camp returned. Servers were exempt because one may hold an honest write only under that signature, and tells the write's origin that it has it.

The key is now distrusted on every link and in every file. So that no honest write is stranded, a replica that holds any write under it starts again when the revocation is final there, and drops just those writes as it reads its disk.
Its links are then new, and the origins send the real ones. Taking writes out of a running log would have meant undoing views, receipts and what each link believes of its peer.
To refuse only writes with more than a crew's rights was rejected, since the thief could still cancel any crew's bookings.
`TestStolenVotersKeyVouchesForNothingThroughACutOffServer`, `TestHonestWriteGetsPastAServerThatHasItFromAStolenVoter` and `TestAReplicaDropsWhatARevokedVoterHasSignedAndNothingElse` show it.

The cost is one restart of such a replica, and the loss of an honest write that nobody holds but under that key. To keep such a write and have the rules reject it would be worse, since a forged one would then take the place of a real one in its stream. The papers by which a voter vouches must now have no nonce, as all releases make them. [Its own clients' writes](a-revoked-voters-own-writes-vanished.md) are kept.
A voter that has not heard [was still a way in](cut-off-voter-passed-on-a-stolen-voters-writes.md).
