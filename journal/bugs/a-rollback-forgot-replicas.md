# A rollback to 0.3.1 forgot some replicas

**Mended by the rule for all new things on disk: they wait for the rules level.** `invite --role lone` needs level 5, after which no voter can go back. Below that level the lists of members and keys are saved whole, as 0.3.1 saves them.

It had only been read in the code. On real processes, we founded a cluster on 027dbb4e, upgraded its voter, enrolled a truck and 140 laptops, and rolled back a second later. The old program listed no truck, so its `voters force` could not have named one, and it had 126 of the 140 keys. With the mend it has all 140, and the truck is refused until `emberline upgrade`.

| option | |
|-|-|
| Write lone replicas into the old census as well. | Release 0.3.1 keeps 4,096 entries and tracks 1,024 sites, so a large fleet would be forgotten all the same. |
| Save the lists whole at a clean stop. | A rollback is likeliest after a crash. |
| Save them whole once they have not grown for 5 s. | We had that. It left the last 10 s out, and is now deleted. |
| **Wait for the level.** | An agency must raise the level before its first truck. Until then a new key costs what it did in 0.3.1. |

The check of the level replaces that of each voter's release, since the level can't be raised beside an old voter, and one that is rolled back later takes no part.
`TestLoneReplicasWaitUntilThereIsNoWayBack` and `TestListsStayWholeWhileARollbackIsPossible` both failed before the mend.
