# A copy of the only voter committed before its network came up

Found by the check of the voters' new record. The copy kept the last address, elected itself, and gave a local client a tender that the original had given away.

Until it has an address, a voter can't tell whether it has moved, and only the only voter can commit without a network. That one is now in doubt meanwhile. It claims nothing, and goes on by itself once the last address turns up.

The cost: an only voter that once had a network, and starts without one, commits only after `voters force`. One with `advertise`, or a host in `listen`, is not affected.

`node.TestTheOnlyVoterLeadsOnlyOnceItHasItsAddress` shows it.
