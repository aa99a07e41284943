# A force that was broken off stopped a lone office for good

Found by the review of the two offices at 28fc2a94. Its first message marked every voter as restored, and nothing took that back.

A force now changes nothing durable until it has elected.

`commit.TestLoneOfficeGoesOnByItselfAfterAForceWasBrokenOff` and `TestForceThatIsBrokenOffLeavesNoTrace` show it.
