# A server's restart sent every laptop to the voters

dial-1. The fix for [a spell that brought no beacon](bug-a-spell-without-a-beacon-used-up-a-hubs-time.md) caused this, and it was never released. `sim.TestIdleLinkIsQuietAfterTenThousandRestarts` showed it at afa039e9: a camp server's restart took 13,034 bytes and ten connections, against a limit of 10,000 bytes.

We [first blamed the server's overlapping dials](checking-the-checks.md#the-cost-of-a-new-link), but the server made only the two connections that it needs. Two more were the first laptop's, which had begun to stand in for it.
The other six were a plea. A laptop began to watch the link if a way had returned and its hub had brought no new beacon for 6 s. But the primary signs one only every 8 s, so a server that was back within seconds often had none to bring. Each laptop then dialled the voters until the next beacon came.

Now that rule applies only once the laptop's newest beacon is 9.5 s old, so that a newer one should have come (`topology/outage.go`). A real cut takes about that long to be noticed and to end. No dial has changed, and a thief has the same 20 s.

`sim.TestAServersRestartDoesNotSendEveryLaptopToTheVoters` shows it, and the first test has its old limit again. We also ran that test with 12 seeds and 50 restarts each.
Before, 31 of the 600 restarts broke the limit, with up to 11 connections and 14,257 bytes. Now none does, and the worst takes 4 connections and 7,346 bytes.

The cost: after a way has been gone for only a moment, a laptop begins to watch up to 3.5 s later.
