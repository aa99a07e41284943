# Later writes passed those behind a gap, and were covered in their place

**Found by** two testers (models) at release 0.4.0. Damage at a dark camp's server took some of a laptop's writes while that was off. An amend then committed before the laptop's sound book, and was rejected. In the other test the server covered a slot for which it held the laptop's covered booking, and the first crew lost the unit.

**Cause.** The writes behind the gap waited at the voter for up to 30 s, while all other streams went on. At the server they were in no view, and nothing asked for them before a cover was given.

**Fix.** [The primary decides them as they come](../the-primary-copies-parked-writes.md), in their place. A replica gives no cover while it has a parked write.

**Tests.** `replica.TestNoWritePassesThoseBehindAGap`, `replica.TestAServerGivesNoCoverWhileAWriteIsBehindAGap` and `bayou.TestADraftDecidesEachParkedWriteOnceAndInItsPlace`.
