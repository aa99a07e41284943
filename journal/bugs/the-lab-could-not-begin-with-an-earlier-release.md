# The lab could not begin with an earlier release

xclients-22. With every replica at 0.1.0, today's lab never came up. It made the cluster's authority itself, at today's highest rules level, so the voters said "upgrade needed" and stood aside. The fault was not between the releases.

`emberlab torture --from PROGRAM` now asks that program for its highest level, and founds the cluster there. Today's load uses level 2 from its first batch on, so from level 1 the crews write only what 0.1.0 knows, as that release's own run does.
They set no `keep`, holds or outages, and the lists of changes are not read at the end, since level 1 keeps none. The faults, the drills and the judge are those of any other run. `TestExportAtReleaseOneHasABookingThatMovesAgainAndAgain` can't start its lab without the mend.

We made three runs of [the command](../../CONTRIBUTING.md#making-a-release), with seed 7, overlapping on a busy machine, and a fourth after some more mends elsewhere. A first try of 40 s without drills had no violation either.

| run | faults | upgrades / rollbacks | acknowledged | excused | answers / events ahead of the log | violations |
|-|-|-|-|-|-|-|
| 1 | 136 | 20 / 11 | 186,359 | 118 | 17 / 2,518 | 0 |
| 2 | 164 | 31 / 22 | 166,555 | 39 | 18 / 535 | 0 |
| 3 | 175 | 35 / 26 | 196,502 | 144 | 34 / 3,336 | 0 |
| 4 | 177 | 36 / 27 | 196,559 | 20 | 17 / 1,628 | 0 |

Each raised the level. They say nothing of holds, `keep` or lists of changes while replicas of 0.1.0 still run.
