# Others could end the wait of an urgent write, which then passed its cancel after all

xorder-5. This was what was left of [last-1](urgent-book-passes-a-cancel-that-its-camp-cannot-place.md). An urgent book waits at the primary for a cancel in its camp's backlog. If the wait ends first, it is rejected or moved, and its crew is told.
Others could end that wait, or draw it out, in three ways (`bayou/waits.go`).

**A write that gained nothing by it ended the wait.** That was a crew's cancel or amend of a booking that was not its own, a write by a revoked author, or a book of the slot that an urgent amend would leave if it weren't rejected.
These now pass the urgent write. To have them wait with it would let one crew stop an office, since a stream commits in order.
`replica.TestAStrangerCannotEndTheWaitOfAnUrgentBook`, `bayou.TestAWaitIsNotEndedForAChangeThatItWouldNotMake` and `sim.TestAnUrgentBookWaitsForItsCancelUnlessThatIsLost` show it.
The cost is that a stranger's cancel of a waiting book is `applied` with `if_own`, and its amend `not_arrived`, where both were `not_owner`. Neither does anything to the booking. The simulation's `mayPassUrgent` now allows just these passes.

**A stolen replica could fill the 4,096 places** with streams of one write each, so that honest streams gave up too. We had thought that voters can't tell whose a stream is, but every body names its replica's key, and the papers prove that.
Each replica now has 128 places, and to go beyond them ends only its own waits. A stolen server can make up replicas, so all that one key has enrolled have 4,096 together.
An honest replica queues further urgent writes, or one crew could fill its places against another. That is the cost, with a pass over the waiting writes for each urgent one.
`bayou.TestAThiefWithManyStreamsEndsNoWaitButHisOwn` and `replica.TestAReplicaSendsNoMoreWritesAheadThanMayWait` show it.

**A stolen replica could leave a waiting write of its own in its camp for others to await.** The primary has that write, so it now looks at it, and awaits it only if it may change what is in the way.
`bayou.TestAnUrgentWriteAwaitsOneThatWaitsOnlyIfThatCanHelpIt` shows it. For a search that finds nothing, any write may.

## What can't be avoided

After 30 s in touch, or 48 hours without the site, a late cancel looks like a lost one, and a lost one must not keep the write from committing.
An office's write that truly builds on the urgent one, or on a later one in its stream, may neither pass it nor stop the office for as long as the camp is cut off.
We also end the wait for a book of its slot if it takes over a millisecond to find that the urgent write would be rejected, or one crew's costly amend would be paid for again by each such book of an office.

A thief can still keep the 30 s from running out, with a trickle of old stamps. That delays a write whose cancel is lost, within the 48 hours, and changes no result.
We tried to count only older writes of the awaited stream, and then only those of the same site. Both made an honest write give up while its cancel was behind another's backlog, which is the wrong result again; `bayou.TestAnUrgentWriteWaitsWhileAnothersBacklogIsComing` fails with either.
A thief's backdated writes really can be ahead of the cancel on its link, so any rule that ignored them would let him end the wait. We undid both.
