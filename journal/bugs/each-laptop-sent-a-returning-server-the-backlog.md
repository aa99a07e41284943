# Each laptop sent a returning server the whole backlog

settle-13. This was what was left of [excused-2](a-returning-server-checked-each-signature-16-times.md). Sixteen laptops that held the same 200,000 writes all sent them to their server at once, 251 MB over the camp's own network.

Now neighbours whose Hellos show a backlog of 2,048 writes or more take turns (`replica/intake.go`). The others are asked to wait, by a new field of the Status, and each is told what has come before its own turn begins. Urgent writes and short tails don't wait.
To ask only one would let a stolen one hold the rest up. So a turn ends after 5 s whatever its holder does, or when its link does, and whoever brought fewer than 2,048 new writes in it is not waited for again.
`replica.TestAServerThatReturnsToSixteenLaptopsIsSentTheirBacklogAboutOnce` counts the writes, and `replica.TestNobodyKeepsANeighboursBacklogOutForMoreThanATurn` plays the thief and the dead laptop. The turns at first had [a stall of their own](one-write-cost-every-laptop-a-turn.md).
With real processes the server is now sent 19 MB, and uses 15 s of processor time. That camp settled in 38 s, in one run on a badly overloaded machine.

The costs: what is under way at the end of a turn comes twice. A thief can take one turn in each round, which beside a single honest laptop is half the time. Laptops with different backlogs also take turns. Release 0.1.0 sends as it did.
