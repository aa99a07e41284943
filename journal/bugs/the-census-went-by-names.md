# The census went by names, in two lists

Testers (models) found these in release 0.4.0. [One census by key](../a-census-by-key.md) mends them. The tests are in `internal/replica/census_keys_test.go`, unless another file is named.

| How it showed | Cause | Test |
|-|-|-|
| A truck's old machine was retired and revoked. Its dark replacement left every list, so the timesheet gave no warning and a force didn't name it. | The two shared one entry. | `TestATrucksOldMachineDoesNotHideItsReplacement` |
| An office listed a truck, but `revoke find` there denied it. | `/v1/keys` had only the keys that the voter had met itself. | the same |
| Revoking a dead truck or laptop at an office also revoked its replacement's token, whose waiting bookings were rejected. | The office didn't know the new key, and found no token of the old one in the log, so it revoked all of the name. | `TestAwayFromItsInviterAMachinesLaterTokensAreSpared` in `cmd/emberline` |
| A force gave up a truck's final booking unasked. | The truck's revocation was only tentative, and was then rejected. The same went for camps' servers. | `TestATentativeRevocationTakesNobodyOffAForcesList` |
| The third office took relayed trucks for silent, and missed their problems for five minutes. | A voter passed on only what it had heard on its own links. | `TestEveryOfficeHearsOfAllTrucksThatACampRelays` |
| A camp that relayed for 262 trucks hid six, and its own laptop. | Its report was cut at 256 names. Now only the names that it adds are bounded. | the same |
| A hold waited for a retired truck that had once visited the camp. | The truck was in both lists, and only one was brought up to date. | `TestATruckThatVisitsACampHasOneEntry` |
| A new server that had only sent carried files was listed as revoked, and so without its problems. | A file's report had no key, and kept that of the server which it had replaced. | `TestAServerThatHasOnlySentFilesIsListedByItsOwnKeyAndAmongTheSites` |
| The timesheet gave no warning of a camp that had only ever sent carried files. | The list of sites went by links and addresses, and not by the census. | the same |
| A laptop that had once been started with `--site e41@ridge` stayed a silent truck. | Any laptop whose site had its name was lone. | `TestANameWithASiteIsNeverLone` |
