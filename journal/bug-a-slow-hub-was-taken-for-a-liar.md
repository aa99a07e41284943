# A slow camp took its honest upstream for a liar

settle-1. A camp that was short of processor time backed off from its upstream in the middle of a return, and fetched its backlog two or three times.
Up to 4 MB of commits wait inside a slow hub, and the next beacon waits behind them. Twenty seconds without a beacon counted as a lie, however many commits had come.

Now a voter's commits that pour in, at 256 KB in 20 s, stand for its beacon, for at most 10 minutes. After 10 s without one the hub asks its standby, by a new field of the Status, so its laptops get theirs in time.
A replica also doesn't charge a peer for the time that it spends itself on that peer's commits.
`topology.TestOnlyAVotersCommitsStandForABeaconAndNotForEver` and `replica.TestAHubWhoseBeaconIsLateGetsOneFromAnotherVoter` show it.

With a server held to 9,500 commits a second and a backlog of 5.0 MB, three replicas backed off and the link carried 9.8 MB. Now none does, and it carries 5.0. The return took 45 s, and now 42.
The figures are of one run each on a busy machine, so the bytes and the processor time say more than the seconds.

The first fix let anybody's commits stand for a beacon. A thief or a revoked server with 8 MB of commits that a laptop lacked then had 10 minutes in place of 20 s (`replica.TestCommitsFromALaptopOrAServerDoNotStandForBeacons`).

The cost: a thief's 20 s leave out the time that the laptop spends applying real commits that he brings. A hub with no second voter in reach, as in a cluster with one voter, or with release 0.1.0 at either end of its standby, is still backed off by its laptops.
They see just what a thief would show them. We did not try to shorten the queue in front of the beacon.
