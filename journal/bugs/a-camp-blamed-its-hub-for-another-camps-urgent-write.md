# A camp blamed its hub, and kept its holds in force, for another camp's urgent write

xorder-4. Camps that are both cut off trade writes, urgent ones first. So one may return with the other's urgent write and without the cancel that it awaits, and that write stays tentative until the other returns too.
Its laptops then backed off from every honest hub, and its server went on saying that it had a backlog, so its holds were not stood down.

Neither now counts on another site's urgent write to commit. `replica.TestNobodyHereIsBlamedForAnotherSitesUrgentWrite` shows both.
The cost is that a stolen hub which drops only such writes is not found out by it; their own site still sends them. If a camp's own cancel is lost, its laptops may still back off from a hub in the 30 s that the urgent write waits, which costs them a link and nothing else.
