# A power cut could spoil a restore or a repair

disk-15, disk-20. [`TestPowerIsCutAtAnySync`](../power-cuts.md) shows both, and failed for each before its mend.

- **A restore** (disk-15) wrote its label under the name that marks an unfinished new folder, and then renamed it. After a cut in between, a start emptied the restored stores and ran as an empty replica, and a second restore was refused.
  The label now goes from a temporary name straight to its own, so a restore that is cut short leaves a folder that no replica opens.
- **A repair** (disk-20) made the new, empty store in its final place. After a cut, the half-made store was taken for damaged. A replica whose tentative writes had been given up then didn't start, and told the operator to give them up again.
  A half-made history replaced the damaged one that was to be kept. The new store is now made as `writes.new` or `history.new`, and renamed when it is whole.

Each start also syncs the folders above `data`, since whoever made or moved it may have been killed before it did. That costs a few syncs.
