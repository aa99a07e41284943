# Two tests of hostile peers failed on a starved machine

page-7. `TestBadPeerEndsOnlyItsOwnConnection` and `TestCostliestWritesNeitherStallNorUnseatThePrimary` allow no election, and [half a second without a core](../checking-the-checks.md#two-tests-that-need-a-fair-machine) rightly causes one.
The second also has a minute for a batch that takes many seconds of computing. They competed on equal terms with every other test, and the three cases of the second ran at once in one process, although we had written that each ran alone.

Each now does run alone, and on Linux it takes the highest priority for itself and its replicas while it runs. No limit, workload or check has changed. Under the race detector, and pinned to one core beside busy loops:

| | before | after |
|-|-|-|
| the first, beside 300 loops | an election, in the only run | 6 of 6 passed |
| the second, beside 20 loops | 2 of 3 cases ran out of time | 3 of 3 passed |

The second now takes as long as its cases together. Raising a priority takes root, and doesn't help against other containers or a host that stops the whole machine. Without root the tests say so in their log, and run as before.
A longer election timeout for these tests would have hidden a primary that an attack holds up, so we didn't take that way.

That priority starved the tests of other packages in turn (xclients-11). On two cores beside the second test, `TestShortRunKeepsThePromises` failed in 2 of 5 runs, and in none of 4 without the priority.
So `.ci/run` now runs these two after all the others, which adds their own time to it. A plain `go test ./...` as root on a small machine can still meet this.

Two more tests each failed once at a load of 300 (xids-3). Starving them did not bring that back, so we forced what we suspected, and in both cases the test was wrong.

`TestOtherSitesPassACostlyBatchAndItsOwnSiteDoesNot` allows no election either. With the primary paused, its successor got the neighbour's write before the rest of the batch. That neighbour had never seen the batch, so no order is promised.
The test now runs as those two do, with its checks unchanged.

`TestOldCampServerPassesOnWhatItCannotRead` killed a server that can't apply commits, and then waited for it to count just 102 tentative writes. With its disk stalled, the kill cost it a commit, and it went on counting that write, whose commit it can never show.
The test now waits for the server to have every commit, and 102 writes without a result. The kill comes when it did, and the office must still find just 102 new writes in the carried file.
