# After an archive, `status` advised a force that could only time out

**Found by** the test of the operator's tools at e9a4f496. It backed up the only voter and archived, as the guide said, and later restored that backup.

**Cause.** Camps drop the commits up to an archive, so they can deliver none that follow. The advice counted every commit that a camp claimed as one that could be fetched. Nothing asked for a backup after the archive.

**Fix.** The advice names such a camp in `--give-up`. The command and the guide ask for a new backup.

**Mended later,** by [having a base wait for a backup](../bases-wait-for-a-backup.md). Until then the later commits were lost all the same (archive-1). Camps could keep the last commits below their floor, which changes the folder's format and the serving of history. Or voters could withhold the base until they are backed up, but then a cluster that is saved by snapshots would never close a season. Neither was tried.

**Test.** `replica.TestStatusNamesACampThatHasArchivedWhatTheVotersLack`, which also shows the loss that is left.
