# A passed-over snapshot, a false claim or two empty voters stopped commits until a repair

All three were listed in the limits of 0.3.0.

- A log that lacks a leap for which sufficient voters vouch is now dropped, with nobody's help. `commit.TestSnapshotWithLaterTermsThatARestoreHasPassedOverLosesNoCommit` shows it.
- A restored minority no longer waits for any camp. A claim without a seal holds up `voters remove --lost` for 20 s, and a force until its site is given up. `replica.TestAServerThatClaimsCommitsWithoutASealStopsNobody` shows it.
- If a damaged voter sets its history aside while another is empty, a force now starts them from the third, with no backup and no loss. `replica.TestAForceStartsVotersOfWhichMostAreEmpty` shows it. They can't go on unaided, since the two may have made a commit that the third lacks.
