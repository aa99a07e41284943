# A restart or a restore made a replica forget its lost writes

**Found by** a tester (a model) of the disk fixes, in two ways. A wiped camp's server that was stopped just after it had caught up raised no alarm afterwards, and its next backup replaced the only copy of a booking. One that had raised the alarm lost it when the operator restored a backup that was too old, just as if the booking had come back. `retire` passed in both.

**Cause.** The mark dropped a lost write at once, and only the next disk check, up to a second later, wrote `writes.lost`. That file was in the data folder, so it went when the folder was replaced again.

**Fix.** The file is written in the step that gives the writes up, before the mark moves and before any read is served. If that fails, the mark keeps them. The file now lies beside the mark, in `identity`. One that release 0.4.0 has left in `data` still counts.

We weighed keeping lost writes in the mark instead. A start would then need a third record, to tell a file that the operator had deleted from one that had gone with its folder.

**Cost.** One small file is synced under the replica's lock, once in a start that has lost writes. Release 0.4.0 doesn't see the file in its new place, so a rollback silences the alarm until the next upgrade.

**Test.** `e2e.TestALossOfWritesIsRememberedUntilItsFileIsDeleted`.
