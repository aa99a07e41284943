# Status counted on voters and camps that no election could use

Found by the reviews of the two offices, the operator's tools and the known limits at 28fc2a94. `Outlives` counted a voter that was low on disk, camps that only the lost office reached, and camps from a list that had stopped coming. `status` also advised a removal that would wait for dark camps.

Both had their own idea of a quorum. They now call the election's test, with the voters that take part and the camps that those reach. A voter's list of camps lapses after eight seconds.

`commit.TestOutlivesCountsOnlyWhatAnElectionCouldUse` and `TestStatusAdvisesNoRemovalThatWouldWaitForDarkCamps` show it.
