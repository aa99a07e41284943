# A sound voter of release 0.1.0 was taken for one that a restore had passed over

xvoters-10. **Ended** with the code that let voters run beside release 0.1.0, and its tests; both are at 172bb3d7. It is the cost of the mends of [xvoters-2](a-passed-over-snapshot-won-an-election.md) and [xvoters-9](a-voter-of-a-release-vouched-for-no-leap.md), which we keep, since a fork is worse.
Voters are restored for a second time, one of 0.1.0 gets the first entry with the new leap, and they restart before a voter of today has committed that.
That voter knows only the first leap, and sees a log with a later one, just as it would at a snapshot. It doesn't answer, and if the other is needed, nobody is elected.

We ran 400 simulated groups with some voters of 0.1.0 through two restores each, and killed most voters within 100 ms of each of the first three elections.
That stopped 36 at the second restore. It stopped 3 at the first, in which voters had leapt more than once: two in this way, and one since a voter of 0.1.0 held a leap that was never committed.
`status` said so each time, and all went on once those voters were upgraded.

The [later mend of xvoters-8](a-primary-of-a-release-lets-a-passed-over-snapshot-in.md#a-machine-of-010-that-is-put-back-in-the-middle-of-the-restore) doesn't end this. In like runs beside the release's own code, 7 of 1,200 groups stopped with it, and 13 without.

We know no mend. Release 0.1.0 tells only where its log ends, and the voter that would have to judge that has not yet heard of the restore's outcome.

`commit.TestPrimaryOfTheFirstReleaseRestartsJustAfterASecondRestore` is expected to fail.
