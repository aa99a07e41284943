# A restarted camp showed fewer commits than before

**Found by** the review of the known limits at 28fc2a94.

**How it showed.** A busy camp's server was killed, and started with its link down. A booking that it had shown as final was 404, and its tender free.

**Cause.** Commits in a steady flow were synced every 2 s, and shown at once.

**Fix.** An answer waits until the commits that it shows are on disk; see [syncing before showing](../sync-before-showing.md).

**Test.** `TestNoCommitIsShownBeforeItIsSynced`.
