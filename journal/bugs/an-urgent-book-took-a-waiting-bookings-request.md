# An urgent book took a waiting booking's request

**Found by** a tester (a model) at 6c765525, in one dark camp. A booking that was being worked was rejected as `filled`, and its hours left the record.

**Cause.** `AsUrgent` looked for the request's booking in the committed state alone.

**Fix.** It asks the tentative view too, and the backlog is indexed by request number, which also finds a booking that was made and cancelled. [The decision](../urgent-writes-harm-nobody.md) has the costs.

**Test.** `booking.TestAnUrgentWriteHarmsNoWaitingWrite`, "it takes no request that one has or had".
