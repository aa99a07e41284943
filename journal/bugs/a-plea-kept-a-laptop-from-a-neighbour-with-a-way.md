# A thief's plea kept a laptop from a neighbour that had a way

settle-10. The fix for [the link that flaps](a-flapping-link-made-every-laptop-a-hub.md) caused this, and it was never released. A laptop that alone could reach no voter took that for an outage.
So a stolen hub that had reported one was never backed off, and could swallow the laptop's writes for good, though another neighbour had an uplink.

Now a laptop whose hub pleads also links to the next in rank, or gathers those below it, as it would after a back-off. Its writes spread that way. And it gives no time back while another neighbour claims an uplink.
An honest hub loses nothing by that, since it gets the time back when that claim ends. `replica.TestALaptopThatReachesNoVoterLeavesAPleadingHubForANeighbourWithAWay` shows it: he had all of the test's two minutes, and now has 20 s.

The cost is a second link for each laptop on the camp's own network, until 30 s after the last plea. A thief who claims an uplink can again have an honest hub backed off on a link that flaps, as he could before that fix.
