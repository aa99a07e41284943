# A spell that brought no beacon used up an honest hub's time

settle-12. This was left of [settle-2](a-flapping-link-made-every-laptop-a-hub.md). A laptop that was owed only a beacon began to watch the link after 16 s without one, and only at an outage.
After a cut at 11 s, a spell too short for a beacon cost the hub another 8 s unwatched, and the next spell finished it. One of 96 simulated patterns of flapping then had two hubs, and missed the 60 s.

Now a laptop also begins to watch when a way has returned and brought no beacon in 1.5 s, [if a newer one is due](a-servers-restart-sent-every-laptop-to-the-voters.md). `replica.TestASpellThatBringsNoBeaconDoesNotUseUpAnHonestHubsTime` shows it, and all 96 patterns settle in time by one hub.
The cost is a handshake with a voter for each laptop after such a spell. A thief gains nothing, as only an outage that the laptop has seen is given back.
