# A voter looked well before its disk had the group's log

stall-3. After the mend of [stall-1](a-restored-voter-looked-well-too-soon.md), a voter that didn't know its folder to be old named no stall once its log had reached the floor in memory. A power cut would have taken it back, while the operator was at the next voter.

The status now waits for the disk as well, which takes one sync. It also names a stall while the voter is short of its mark, since it then elects nobody.
`commit.TestRestoredVoterSaysSoUntilTheLogIsOnItsDisk` fails without that, and `commit.TestRestoredMemberOfAnIdleGroupStopsNamingAStall` shows that the stall ends without a write.
