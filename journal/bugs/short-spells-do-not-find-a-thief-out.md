# Very short spells of uplink don't find a thief out

settle-11. **Mended** by [letting overdue writes take a rival path](../any-working-path.md). What follows is how it stood. Since the fix for [the link that flaps](a-flapping-link-made-every-laptop-a-hub.md), a spell counts against a hub only if a voter is heard for 2 s of it, or on a link that is 3 s old. With the handshake that is a spell of some 4 s on a satellite.
If all are shorter, a stolen hub that claims a way and swallows writes is never backed off. Before, he was after 20 s of claims, and the laptop then used the spells itself. `replica.TestAThiefIsBackedOffThoughTheLinkIsUpOnlyForMoments` shows it.

He can withhold no write that he couldn't before. A hub that reports no way is never blamed, and keeps a neighbour's new uplink idle for 3 s and a round trip, as [the guide](../../spec/threats.md#claims-that-nobody-signs) has always said.
We ran 40 patterns of spells and four kinds of thief against the code before those fixes and after. Wherever a claim now kept a write in, reporting no way had done so before. The test holds the present code to that.

A laptop can't tell him from an honest hub. On `thin`, a spell of 3.5 s brings that no commit either, so both show a claim, nothing more, and then an outage. Against the thief the laptop must use the next spell itself, and under the honest hub it must not.
Two attempts bore that out. To charge every spell [blamed honest hubs](real-outages-renewed-a-thiefs-time.md) in 13 more of 96 patterns.
Then we let a laptop use each new uplink for its first 3 s, without any back-off, once its hub had been excused for 20 s. That beat the thief as quickly as before. But in all 32 simulated patterns with spells of 3 or 3.5 s,
two to five replicas of an honest camp fetched the backlog at once when the link came back for good, and one camp missed the 60 s. We undid it, since a thief need only report no way instead.
