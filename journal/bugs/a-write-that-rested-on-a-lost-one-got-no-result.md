# A write that rested on a lost one got no result

**Found by** a model's reading of the limits of release 0.4.0, which admitted it. If a damaged write's origin was gone, an amend of that booking was dropped, and its crew was never told. A tester (a model) also found the filter incomplete: it let a plan through whose condition named the lost book.

**Cause.** A voter left out of its copies whatever seemed to depend on the missing write, in case the origin was only asleep. It then deleted the originals.

**Fix.** The filter is gone. [Every parked write gets a result](../the-primary-copies-parked-writes.md). The amend is rejected as `not_arrived`, and its crew is told.

**Cost.** That also happens if the origin was only asleep, and the plan still goes on without the book. Both take the loss of the write itself, with every copy in reach.

**Tests.** `replica.TestAWriteThatRestsOnALostOneGetsAResult`.
