# Real outages renewed a thief's time for ever

xsettle-1. The first fix for [the link that flaps](a-flapping-link-made-every-laptop-a-hub.md) caused this, and it was never released. On a link whose spells were shorter than 20 s, a stolen hub could swallow his neighbours' writes in every spell.
At an outage a laptop gave back all that it had charged since it last heard a voter, which under a hub is everything, and then stopped watching. An appeal against a back-off also wiped the account clean.

Now only time that the laptop has watched is given back, less a heartbeat, and it watches until the hub has paid. An appeal keeps the debts. A beacon that the laptop fetches meanwhile is no credit to the hub,
and dials that go unanswered make it try its seeds, since it may only have the wrong addresses. `replica.TestRealOutagesGiveAThiefNoMoreTime` shows it: in ten spells he had 59 to 190 s with the link up, and now has 20.

To charge every second with the link up was tried, and blamed honest hubs: on `thin`, a spell of 3.5 s brings no commit at all. So a spell counts only if a voter is heard for 2 s of it, or on a link that has lasted 3 s. A thief could always spoil a shorter one, by reporting no way.
An honest camp settled in time by one hub in 95 of 96 simulated patterns of flapping, as it did with the first fix. In the other it had two hubs, and took 37 s.

The cost: when the link returns, each laptop that has heard a plea makes one handshake with a voter, and keeps that link idle until its hub has paid.
