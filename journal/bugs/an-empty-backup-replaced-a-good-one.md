# A backup of an emptied replica replaced the last good one

disk-3, voters-4. `emberline backup` succeeded at a replica that knew it had lost its history, and its file took the place of the last good one. `retire` likewise vouched for an empty folder whose disk was not mounted (voters-4).

Neither asked the mark. A backup now waits up to 10 s for the replica to serve reads, and for a voter to have its part of the group's log, and otherwise gets 503. `retire` refuses a folder that is short of its mark.

`TestNoBackupOfAFolderThatIsOldOrEmpty`, `TestVoterWithoutTheGroupsLogIsNotFitForABackup` and `TestRetireVouchesForNoFolderThatIsShortOfItsMark` show it. A replica that has restarted during a long return makes no backup until it has caught up.
