# Overload passed for failure, and a mass return collapsed

**Found by** running the return of twenty camps among 600 replicas on one machine, at 28fc2a94. Neither of two runs settled, and in one the voters went from term 4 to 27.

**Cause.** Fixed timers took slow peers and slow disks for dead ones, and replacing those added load. A thread of low priority held up its whole process.

**Fix.** See [overload](../overload.md), which also has the costs.

**Test.** `commit/overload_test.go`, `peer/busy_test.go`, `replica.TestLinksGetSlackWhileTheMachineIsCrowded`, `TestABacklogIsRebasedLessOftenOnACrowdedMachine` and `topology.TestACrowdedLaptopDoesNotDoubtItsHubForItsOwnDelays`.
