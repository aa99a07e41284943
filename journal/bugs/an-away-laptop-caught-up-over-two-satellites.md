# A laptop in another camp caught up through its old camp's uplink

**Found by** the review of the links at 28fc2a94. It took 4,900 commits a second, and had 770,000 of a million after 156 s.

**Cause.** A peer counted as a neighbour by its site's name alone. So the laptop dropped its own link to a voter for a server two satellites away, with a local network's buffers.

**Fix.** A link within a site whose round trip is 300 ms or more is the last choice. Either end drops it while both have other ways, and tries again after 30 s. Linux gives the round trip, to which a busy machine adds nothing. Elsewhere the handshake is timed.

**Cost.** A laptop on very slow Wi-Fi may take its own uplink for 30 s. One that is away sees its old camp's tentative writes only while one of them is cut off. Over links as short as `leo` nothing changes.

**Test.** `topology.TestALaptopThatIsAwayPrefersAVoterToItsServer`, and three cases of `topology.TestPlan`.
