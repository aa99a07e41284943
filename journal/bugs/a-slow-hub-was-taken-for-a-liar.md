# A slow camp took its honest upstream for a liar

settle-1. A camp that was short of processor time backed off from its upstream in the middle of a return, and fetched its backlog two or three times.
Up to 4 MB of commits wait inside a slow hub, and the next beacon waits behind them. Twenty seconds without a beacon counted as a lie, however many commits had come.

Now a voter's commits that pour in, at 256 KB in 20 s, stand for its beacon, for at most 10 minutes. The beacon also [passes them on the link](a-slow-hub-with-one-voter-is-taken-for-a-liar.md), so the hub's laptops get theirs in time.
And [little waits between a hub and a laptop](applying-a-thiefs-commits-bought-him-time.md). `topology.TestOnlyAVotersCommitsStandForABeaconAndNotForEver` and the tests of those two entries show it.

With a server held to 9,500 commits a second and a backlog of 5.0 MB, three replicas backed off and the link carried 9.8 MB. Now none does, and it carries 5.0. The return took 45 s, and now 42.
The figures are of one run each on a busy machine, so the bytes and the processor time say more than the seconds.

The first fix let anybody's commits stand for a beacon. A thief or a revoked server with 8 MB of commits that a laptop lacked then had 10 minutes in place of 20 s (`replica.TestCommitsFromALaptopOrAServerDoNotStandForBeacons`).

The starved camp of 17 real processes, which first took 96 s and fetched 27.9 MB, was run again four times before and after, on a machine with a load of 60 to 350. [The figures and the command](../figures-of-0.2.0.md#a-camp-that-is-short-of-processors) are in the guide.
At worst it had 46 back-offs, fetched 33.2 MB and took 177 s. Now it has none, and at worst fetched 9.9 MB, which is 9.2 bytes a commit, and took 146 s. The least disturbed run took 65 s, with the camp's three cores 98% busy.
One run of the old build failed the present model's check at the end, on an amend that it had rejected as `superseded`. We did not look into that, and took its figures from its progress lines.
