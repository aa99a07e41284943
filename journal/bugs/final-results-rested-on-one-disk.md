# Final results rested on one disk, though there were other voters

It was listed as a limit, and a reviewer (a model) argued that it could be mended. The only voter of an office went on alone when the other office was lost, or when the other of two voters stopped cleanly. If its disk was then lost, so were the final results that had reached no camp. After a clean shutdown of two voters, the loss of the second one's disk also took a force.

`Roster.Failover` and the exception for two voters in `roll.leave` allowed such a roster. Now [only a force does](../no-voter-alone.md). `TestNoVoterGoesOnAloneUnlessItIsForced` shows it.
