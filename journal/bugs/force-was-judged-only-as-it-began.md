# A force was judged only as it began

Found by the review of the two offices at 28fc2a94. Typed right after a start, it made a second primary, though every camp then told of the first. An emptied voter also took it from a revoked administrator, since it had yet to fetch the revocation.

Every condition, and the token, is now checked again and again up to the election.

`commit.TestForceIsRefusedOnceTheCampsTellOfAPrimary` and `TestForceEndsIfTheFetchedCommitsRevokeItsAdministrator` show it.
