# Restored or moved voters elected by themselves

Found by the reviews of the known limits and of the two offices at 28fc2a94. They committed beside their old machines, or dropped the final results of a camp that was late.

Successors were held back only in two offices, and a lone one took its own old commit for a primary's. Nothing tells such voters whether the old machines run. So voters in doubt that suffice now wait for a force, which is refused until every site is heard or named.

`commit.TestOnlyAForceStartsMostVotersAfterARestoreOrAMove`, `TestMovedOfficeThatWasGoingOnAloneWaitsForAForce` and `TestForceIsRefusedUntilEverySiteIsHeardOrGivenUp` show it. The last also covers results that were shown ahead of the log, which a force used to give up without a word.
