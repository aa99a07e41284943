# A slow camp took its honest upstream for a liar

settle-1. A camp that was short of processor time backed off from its upstream in the middle of a return, and fetched its backlog two or three times.
Up to 4 MB of commits wait inside a slow hub, and the next beacon waits behind them. Twenty seconds without a beacon counted as a lie, however many commits had come.

Now all verified progress counts toward all that an upstream owes. Commits that pour in, at 256 KB in 20 s, stand for a beacon, for at most 10 minutes.
`topology.TestCommitsThatPourInStandForABeaconButNotForEver` shows it.

With a server held to 9,500 commits a second and a backlog of 5.0 MB, three replicas backed off and the link carried 9.8 MB. Now none does, and it carries 5.0. The return took 45 s, and now 42.
The figures are of one run each on a busy machine, so the bytes and the processor time say more than the seconds.

The cost: a thief who holds commits that a laptop lacks can hand them out in place of beacons, for up to 10 minutes. Hoarded beacons already gave him 3 hours.
Nobody can tell him from a slow hub meanwhile. We did not try to shorten the queue in front of the beacon, since a slow laptop's own socket delays it too.
