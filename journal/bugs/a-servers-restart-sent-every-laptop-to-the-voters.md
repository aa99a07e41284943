# A server's restart sent every laptop to the voters

dial-1. The fix for [a spell that brought no beacon](a-spell-without-a-beacon-used-up-a-hubs-time.md) caused this, and it was never released. `sim.TestIdleLinkIsQuietAfterTenThousandRestarts` showed it at afa039e9: a camp server's restart took 13,034 bytes and ten connections, against a limit of 10,000 bytes.

We [first blamed the server's overlapping dials](../checking-the-checks.md#the-cost-of-a-new-link), but the server made only the two connections that it needs. Two more were the first laptop's, which had begun to stand in for it.
The other six were a plea. A laptop began to watch the link if a way had returned and its hub had brought no new beacon for 6 s. But the primary signs one only every 8 s, so a server that was back within seconds often had none to bring. Each laptop then dialled the voters until the next beacon came.

Now that rule applies only once the laptop's newest beacon is 9.5 s old, so that a newer one should have come (`topology/outage.go`). A real cut takes about that long to be noticed and to end. No dial has changed.

At first that gave a thief more time with a laptop that had no write waiting. His short outages made it fetch a beacon before the plea had begun, and that was put to his credit, so he lasted up to 41 s where he had lasted 20.
Now a hub must bring such a beacon itself from the same moment as before, and pleads if it does not. `replica.TestABeaconThatALaptopFetchesJustBeforeAPleaIsNoCreditToItsHub` shows it.
A thief who hands out a hoarded beacon every 9 s and reports outages now keeps an idle laptop as long as one who reports none always could.

`sim.TestAServersRestartDoesNotSendEveryLaptopToTheVoters` shows it, and the first test has its old limit again. We also ran that test with 12 seeds and 50 restarts each.
Before, 31 of the 600 restarts broke the limit, with up to 11 connections and 14,257 bytes. Now none does, and the worst takes 4 connections and 7,346 bytes.
With the second mend, 600 more restarts took at most 4 connections and 7,436 bytes. And 96 patterns of flapping gave the same times and hubs before and after both mends. One of them [misses the 60 s](short-cuts-make-a-hub-seem-slow.md) either way.

The cost: after a way has been gone for only a moment, a laptop begins to watch up to 3.5 s later.
