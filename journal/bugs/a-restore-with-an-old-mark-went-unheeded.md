# A restore with a mark as old as its backup went unheeded

Found by the second review of the operator's tools. A voter was restored from a backup and the copy of `identity` that was made with it. It served the backup as current after four seconds alone. `voters remove --lost` went on with it, and a commit number was given out again.

Both went by the mark alone, though `restore` had left its note. They now go by the voter's record. Such a voter serves reads once it has caught up with a voter that does, or with a primary. So if all voters are restored, they serve none until an election is forced.

`commit.TestRemovalOfALostVoterIsRefusedBesideARestoredOneWithoutAMark` and `replica.TestRestoredVoterServesNothingUntilItHasCaughtUpWithAnother` show it.
