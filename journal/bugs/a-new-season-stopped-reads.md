# A server that adopted a base refused reads until it had caught up

disk-13. A camp that returned behind an archive got the base first, started again within its process, and refused reads for 31 s on `thin`.

It went through a whole start, whose reason is that a replica can't know what it has served. Within one process it can: both stores are synced before the new start. A replica that was serving now serves as soon as it has loaded.

`TestNewSeasonDoesNotStopTheReadsOfAReplicaThatIsBehind` shows it. It costs nothing.
