# Restored voters could still fork the log, in three ways

xvoters-1, xvoters-2, xvoters-3. After the fix of commit-1, a restored majority could still give a commit number out again although a mark or a camp in reach knew better. Each showed in the commit group's own harness.

- **xvoters-1.** A mark held only its own voter back. Two voters whose marks were copies, or lagged, elected one of themselves beside a third that knew of later commits.
  A voter's report now counts its mark among the commits on offer (`TestOneVotersMarkHoldsAllTheRestoredOnesBack`).
- **xvoters-2.** Only the first election was guarded. Commits from a camp are in no Raft log, so a voter that had missed the fetching took the new primary's first entry, and was elected next without them.
  A primary now gives entries only to members that have such commits, and a voter counts as restored until it has applied one (`TestSecondPrimaryAfterARestoreHasTheCampsCommitsToo`, `TestFaultsAfterRestoredVotersHaveElected`).
- **xvoters-3.** To abstain stopped votes, but not acknowledgements. A primary that had been frozen since the backups were made needed no election, and committed with the restored voters' help.
  A restored voter now starts a new term, unless a primary has just committed without it (`TestRestoredVotersDoNotFollowAPrimaryOfThePast`).

`model/restored.pml` has the rules now, and forks without any one of them.

The start of a restored or empty voter may cost an election where it did not before. If the primary dies before such a voter has caught up, the next election waits some seconds for the camps.
To demand a report from every voter would have been simpler, but stops commits when one voter is being refilled and another dies.
