# Voters that booted before their network never committed again

Found by the review of the two offices at 28fc2a94. After a power cut the service started a moment before the machine had its usual address. Every disk was intact, and yet no primary was ever elected. If only one voter booted so, it told everybody to dial it at 127.0.0.1, and its office could not go on alone.

The address was worked out once, and fell back on loopback. A voter takes any other address for a move, and a moved voter abstains until a primary has been elected without it.

A replica now keeps the address that it last advertised while the machine has none (`node.address`), and looks again every second and before each link. If the network comes up with another address, the replica starts again with that, and only that is a move. Loopback is left for a machine that has never had an address, and gives way in the same manner.

`node.TestAStartBeforeTheNetworkIsNoMove` and `TestTheAddressChangesOnlyAsTheNetworkComesUp` show it.
