# An amend passed its salvaged book

**Found by** the test of the operator's tools at 53f83f69, in two ways. After one flipped bit, an amend was rejected as `not_arrived`, and its sound book committed later.

**Cause.** A voter on 0.3.0 refused the copies of the stranded writes, and took the later ones. And if the history was damaged too, the replica put the gap down to missing commits, and held nothing back.

**Fix.** While its copies wait, a replica sends no writes to release 0.3.0. A note in the tail keeps that through a restart. After a salvage, any gap in its own streams holds writes back until the commits have come.

**Cost.** If that replica is a camp's server, its laptops' writes wait there too, until the voters are upgraded. With both stores damaged, a dark camp must read a carried file before it can write one.

**Still open.** A server that only relays copies holds nothing back, or one stolen laptop could stop its camp. Nor can a carried file know who will read it.

**Tests.** `replica.TestNoWritePassesAStrandedOneWhileTheHistoryIsFetchedAgain`.
