# The time that a laptop spent on a thief's commits was added to his own

settle-9. The fixes for [the slow hub](a-slow-hub-was-taken-for-a-liar.md) and [the slow laptop](a-slow-laptop-blamed-its-source.md) caused this, and it was never released.
Megabytes could wait in a slow laptop's socket, ahead of the next beacon, so it gave its hub back the time that it spent applying them. A thief with real commits to spare thus had up to 10 minutes in place of 20 s, and more than 5 s as the source.

Now the sockets of a link within a site hold about 400 KB at most, and no time is given back. A source that brings under a megabyte in 5 s is kept only if its commits have kept the laptop busy for three quarters of that.
`replica.TestCommitsFromALaptopOrAServerDoNotStandForBeacons`, `replica.TestTheTimeThatALaptopSpendsOnHisCommitsDoesNotAddToASourcesFiveSeconds` and `peer.TestLittleWaitsBetweenNeighbours` show it.
A real laptop that was held to about 7,000 commits a second kept its honest hub, another laptop, through a return of 46 s.

The cost: such a link carries only some 100 KB in a round trip, which is 10 MB a second on a slow wireless network. A laptop that applies far fewer than 3,000 commits a second may again blame its hub.
