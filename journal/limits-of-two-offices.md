# Four limits of two offices stay

**Decision.** [Two offices](two-offices.md) left four limits. We looked for a way round each, and keep all four. In three, the voters that would have to go on see exactly what they see in another history, in which going on forks the log, and which was safe before there were arbiters.
The fourth follows from the rule that no commit waits for a satellite.

**Figure.** One power failure may take either office and restart 16 of 35 camp servers, and commits still go on within 5 s of simulated time. With more, `emberline voters force` ends the wait.

**We would undo** the first if camp servers had a counter that no snapshot takes back, such as a TPM's, or if the agency promised never to put a camp's whole machine back.

## A restarted camp server can't consent

Take two histories, as office B sees them.

1. Office A loses power, and most camp servers restart.
2. The offices are parted, and B loses the camps for some seconds. A goes on with their consent. Their servers are then put back to snapshots from before that, and reach only B.

B and the camps have the same disks, memories and messages in both. In the first B should go on, and in the second it would fork the log. Spin finds that fork even if no server is stolen and every camp must consent.

| what we tried on paper | why not |
|-|-|
| Keep the vote on disk, beside the key | It tells a wiped or restored data folder, but not a snapshot of the machine. Quorums overlap in two, so one snapshot and one thief would fork the log. |
| That, with a larger quorum where some have restarted | It takes more snapshots to fork, but history 2 still does. |
| Let the surviving voters brief the camps | They don't know what A was told. |
| Have a camp tell both offices before it consents | It must consent without the lost one, and can't tell B that it takes B for lost. |
| Compare a server's uptime with the time of the last commit | That would help camps that restarted while they were dark, but safety would rest on clocks. |
| Keep the vote in memory that outlasts the process | It helps after a crash, and not after a power failure. |
| Keep it in the memory of the camp's laptops | That is a second commit group in every camp, among machines that sleep, leave and are stolen. |

What we did mend is the advice. With all camps in reach and restarted, `status` said to bring the camps back. It now says that waiting for them won't help, or else names the dark ones, and warns against restarting any.
On real processes we killed either office and restarted all five camp servers, with 2 + 1 and 3 + 2 voters. Commits waited, `voters force` ended that, the office rejoined, and no result was lost.

## A restart beside a dead voter waits without the camps

Say that X has long been absent, Y restarts, and Z answers it. In another history Y has gone on without Z by the camps' consent, X has joined it, and Y is then put back to a snapshot. Only X or the camps can tell Y so.
That is the model's fork without "asking the camps in place of absent voters". A single camp server can't be believed, since it may be the stolen one.
Forbidding the second history would stop commits whenever a second voter dies. [Without any camps](bugs/a-restart-beside-a-dead-voter-stops-commits.md) the trade is the same.

## An office that is alone has the only sure copies

While the other office is gone, the nearest other disk is behind a satellite. Waiting for it would add 600 ms to every final result, where at most 30 may be added.
So if all of the lone office's disks are lost too, so are the commits that had reached no camp. `status` says that no further loss is outlived, and with 3 + 2 voters it takes two more disks.

## Restoring most voters of both offices takes `voters force`

The old machines may still run, and may be committing where the new ones can't see them. They would be a quorum without any camp, so the camps need not know. Only a person can say that those machines are off.
