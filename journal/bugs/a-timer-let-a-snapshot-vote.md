# A timer let the snapshot of a lone office vote

Found by the review of the known limits at 28fc2a94. An office went on alone, and was put back to a snapshot, or a standby took its address. If the camps were over five seconds late, one tender became final for two crews.

A poll waited for the camps for only that long. With two offices it now needs a quorum of them to know nothing later, however long that takes. A camp that has restarted counts, by what its disk has.

`commit.TestSnapshotOfAnOfficeThatWentOnAloneWaitsHoweverLateTheCampsAre` shows it.
