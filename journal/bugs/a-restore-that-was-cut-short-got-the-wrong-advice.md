# A restore that was cut short got the advice for a damaged label

**Found by** a tester (a model), who killed `restore` at each of its syncs. The folder was rightly refused, but with a label to put in. An operator who did so would have started on part of a backup, which was not marked as restored.

**Cause.** The mark was written last, so nothing told such a folder from one that had lost its label.

**Fix.** The mark is written first. A folder with the mark and no label is refused with the advice to restore again.

**Test.** `store.TestRestoreCutShortLeavesNoDataFolder`.
