# After a link had flapped, every laptop fetched the backlog for itself

settle-2. A hub learns of a cut only after 8 s of silence, and claims a way until then. Its laptops charged it for those seconds in every spell, and backed off from it after two or three.
Then they did the same to the next laptop. When the link came back for good, up to five fetched the backlog at once.

A thief can report outages too, so to forgive on the hub's word would give him far more than his 20 s. A report is now only a plea (`topology/outage.go`). On it the laptop keeps an idle link to a voter, or tries for one.
It does so until the hub has paid. If that link falls silent, or most voters don't answer, it takes back what it has charged for that time, and a back-off that came of it. A hub treats its voters in the same way.
Dials alone would not do: an outage of 9 s is nearly over when the hub reports it.

`sim.TestACampKeepsItsHubThroughALinkThatFlaps` shows it. `replica.TestOnlyAnOutageThatALaptopSeesForItselfExcusesItsHub` holds a thief to 20 s whatever outages he reports, also with two of five voters dead.
In simulated time on `thin`, with 1.7 and 1.8 MB to fetch, the camp took 136 and 183 s, and fetched 6.6 and 8.9 MB. Now it takes 32 and 40 s, and one laptop fetches what is lacking, once.

The costs: during a plea each laptop dials a voter about once a second until one answers or the outage is plain. A thief's 20 s are now counted only while the link is up. The first fix let them [start afresh at each outage](real-outages-renewed-a-thiefs-time.md).
A hub that reports no outage is still backed off if its link stays below 13 KB a second for 20 s while it owes something.
