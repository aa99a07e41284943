# `reclaim` marked a folder that was not there

A tester (a model) put a voter back to a snapshot, and ran `reclaim` before the disk with the data folder was mounted. The command made a new folder in the mount point, marked that, and reported success. The true folder then started as if nothing had happened, and a tender became final twice.

`serve` checked the mount, and `reclaim` did not. It now makes the same check, and refuses an empty folder. `TestReclaimMakesNoFolderInThePlaceOfOneThatIsNotThere` shows it.
