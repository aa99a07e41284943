# Two tests of hostile peers failed on a starved machine

page-7. `TestBadPeerEndsOnlyItsOwnConnection` and `TestCostliestWritesNeitherStallNorUnseatThePrimary` allow no election, and [half a second without a core](checking-the-checks.md#two-tests-that-need-a-fair-machine) rightly causes one.
The second also has a minute for a batch that takes many seconds of computing. They competed on equal terms with every other test, and the three cases of the second ran at once in one process, although we had written that each ran alone.

Each now does run alone, and on Linux it takes the highest priority for itself and its replicas while it runs. No limit, workload or check has changed. Under the race detector, and pinned to one core beside busy loops:

| | before | after |
|-|-|-|
| the first, beside 300 loops | an election, in the only run | 6 of 6 passed |
| the second, beside 20 loops | 2 of 3 cases ran out of time | 3 of 3 passed |

The second now takes as long as its cases together. Raising a priority takes root, and doesn't help against other containers or a host that stops the whole machine. Without root the tests say so in their log, and run as before.
A longer election timeout for these tests would have hidden a primary that an attack holds up, so we didn't take that way.

The tests of other packages run beside these two, and now give way to them. On two cores, a program that wanted 10 ms of computing in every 50 waited for at most 0.54 s, and the short tests of `node` and `api` passed.
No other test on real time forbids an election.
