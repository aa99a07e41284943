# A wiped voter holds two of release 0.1.0 back from the commit that it waits for

xvoters-1. **Ended** with the code that let voters run beside release 0.1.0, and its tests; both are at 172bb3d7. It comes of the mend of [voters-7](restored-voters-of-the-first-release-forked-the-log.md). The primary makes a commit and notes it in its mark. The other two stop before they hear that it is final, no camp gets it, and the primary loses its folder.
If those two run 0.1.0, they now get no answer from it until it has that commit. But they hold it only as a proposal, and can't elect anybody without the answer. Two voters of today would simply go on.

No mend is possible with a mark that holds only a commit number. The wiped voter sees the same if all three were restored and the commit is in a camp that is out of reach, since 0.1.0 says neither whether it was restored nor what its log proposes.
To answer forks the log there, which is worse than a stall here, so the mend of voters-7 stays.
If the mark also held that commit's place in the Raft log, an answer from 0.1.0 with the same term and no lower index would prove that it has the proposal. That changes the mark's format, and we have not tried it.

`TestWipedVoterLetsThoseOfTheFirstReleaseCommitWhatItsMarkNames` is expected to fail. It also shows that nothing is lost if the mark is then deleted, as `status` advises.
