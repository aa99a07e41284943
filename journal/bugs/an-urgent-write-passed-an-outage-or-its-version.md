# An urgent write passed an outage, or the amend that it named

**Found by** the search of the core at 28fc2a94. An urgent book became final on a unit that its own camp had taken out of service. An urgent amend was rejected as `changed`, since the failed amend in its `if_version` had yet to come.

**Cause.** A write queued only if the backlog had changed its booking or freed its slot. A failed amend changes nothing, and an outage only takes a choice away.

**Fix.** It also queues if its `if_version` is waiting, or if it would get a unit ahead of the backlog that is out of service behind it.

**Not chosen.** To queue whenever a choice is broken would hold up the commonest urgent write, the replacement of a broken unit. With `keep` that gets what it was shown, and so still passes. If another site has taken that slot, it can get the broken unit, as any write from a site that has not heard of the outage can. Its owner is told when the outage commits.

**Tests.** `replica.TestAnUrgentWriteQueuesForAnOutageThatKeepsItFromAUnit` and `replica.TestAnUrgentEditQueuesForTheFailedAmendThatItNames`.
