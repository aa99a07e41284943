# A restored replica served its backup as current

**Found by** the second review of the operator's tools at 28fc2a94.

**How it showed.** A voter that was restored with a copy of its identity, and had no link, answered 404 for a booking that it had called final.

**Cause.** Only the mark held reads back, and that was as old as the backup.

**Fix.** A restored folder serves nothing until it has caught up with a peer that serves reads, a primary, or a voter's carried file. Deleting the mark still ends the wait.

**Test.** `TestRestoredFolderServesNothingBeforeItHasCaughtUp`.
