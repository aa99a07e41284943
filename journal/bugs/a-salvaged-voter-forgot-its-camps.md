# A voter that lost its tentative store forgot its camps

Found by the check of the disk's fixes. The only voter was restored, and `data/writes` was then salvaged. A force listed no camp, needed no `--give-up`, and lost a dark camp's final result.

The list of sites was only in that store. A voter now also keeps the camps that it has had links to beside its key.

`replica.TestAForceListsACampThatOnlyTheLostDataFolderNamed` shows it.
