# No step walks all links

**Decision.** After a step, a voter looks at its links to voters and neighbours, and at only those sites for which the step can have mattered (`replica/wake.go`). Its router considers only the voters, except once in 50 ms.

**Figure.** With 1,000 stand-in sites, each with two links, waking links and routing no longer show in the primary's profile, and working out links' terms takes 1.6% of a core. Before, 500 sites kept the lock 91% busy even with one chain of frames.

**We would undo** nothing here, but the turns could be rarer if every change of a status woke the links itself.

## The problem

Every step ended by working out the terms of every link, and by choosing the upstream among all peers. Each site also causes steps, so the lock's time grew with the square of their number. Planning which links to drop was quadratic by itself.

## Options

A prototype looked at far links only on a timer, every 40 ms, and took the lock at 500 sites from 91% to 42%. But that adds 20 ms to every result in a quiet cluster, and still walks all links in one step.

Waking a link only for listed reasons has no such delay, but a reason that somebody forgets to list leaves a link silent. So we do both. Three reasons wake a site at once: it has heard a message, one has been queued for it, or it waits for the next commit and that has come.
Each of those ends in real work for the link. Anything else, such as a new primary, waits for the site's turn, and a fifth of the sites have theirs in each tick of 10 ms.

## What still grows with the sites

The first run with 1,000 new sites committed nothing in 80 s. Each greeting saved the census, and then sorted it twice for each linked server to name its laptops. It is now sorted once, and the same run ends in 16 s.
That is still slow, and offices waited that long. These are the primary's seconds under the lock in it, of 10.5:

| | |
|-|-|
| Each new key saves the census, the directory and the keys whole, and is told to every link | 2.3 |
| The median of all servers' clocks, for each batch | 0.8 |
| The choice of arbiters among all servers, at each tick | 0.6 |

The last two, and the plan every 50 ms, cost the same for each site however many there are. The first is quadratic, but only when the keys are new.
Each link also opens with the whole directory, and one that has been sent receipts keeps a model of its own.
