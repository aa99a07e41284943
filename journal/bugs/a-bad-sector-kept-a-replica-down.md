# A bad sector in the history kept a replica from starting

disk-4. A file of the history whose reads failed with EIO made the replica exit at every start, and the guide then threw its sound tentative writes away.

No error of the system counted as damage. Now a failed read does, in either store, at a start, in use and in a compaction. Windows has its own three codes for it, which no test has produced.

`TestABadSectorIsDamageToItsOwnStore` and `TestACompactionThatMeetsABadSectorLeavesAStoreThatCloses` show it. A read that fails only once now costs a replica the fetching of its history.
