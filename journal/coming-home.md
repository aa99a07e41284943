# Coming home

**A hub dials every member of its site that has not come to it, and a laptop never forgets the camps that it has been in.** So a camp with no server and no uplink
finds itself again as long as one of its addresses still holds. In the simulation that takes at most 3.1 s. We would replace the rule with discovery by multicast if camps
often lost all their addresses at once.

## The problem

A laptop visited another camp, and came home at a new address. Its camp was cut off, and the server was dead. On real processes it had no link to its neighbours
after a minute, whichever of three laptops had travelled. There were two causes.

- **It had forgotten them.** At a start the directory dropped the laptops of all other sites, and it was then saved without them.
- **Dialing went only upward.** Each replica dialed the better ranks of its site. If the best had a new address, the others dialed its old one, and it dialed
  nobody. That also stranded a server that came back at a new address while the uplink was down. With the uplink working, the camp kept two or more hubs for good.

The simulation had moved laptops all along, but it ended every run by starting all machines and telling each laptop its server's address. `torture` moves laptops too,
and judges only whether all settles once every server runs again.

## What was tried

`internal/lab/sim/homecoming_test.go` has 37 cases. A laptop comes home with or without a restart, all laptops but one get new addresses, or the server returns
at a new one. Most are run for each rank of laptop, with the uplink and without.

| | cases that fail |
|-|-|
| before | 31 |
| remembering former neighbours | 19 |
| and a hub dials its site, and visits former neighbours | 0 |

A hub waits 3 s before it dials downward, so the usual start and takeover are as they were. It keeps the links that it has made, because an address is worked out
at the start, and the one that it gives out may be dead by now. The cost is one dial on the camp's own network every 3 s for each laptop that is switched off.

## What remains

- A laptop that comes home without a restart still believes that it is in the other camp. Once it has lost the primary it visits its former neighbours at random,
  as it does other camps, and trades writes with them in spells: the first came after 5 to 14 s with two camps, and more camps make it rarer. Restart it with the right `site`.
- If every address has changed and there is no uplink, nobody can be found without `join`.
