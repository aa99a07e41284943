# Commits that a force had given up stopped the voters

Found by the check of the voters' new record. A camp that was given up returned, or one of its laptops did after the server had been emptied. Commits stopped until a second force.

Such a replica has a true seal on a commit that the voters lack. Only the voters that took part in the force knew to ignore its site, and only until the site's server had rejoined. A voter that missed the force now heeds a seal only from a replica whose log agrees with its own beyond the force. The others ignore the site at least until the next commit.

The first attempt put every voter under the first rule. The same check then showed a fork: snapshots from between a force and the next commit ignored all camps.

`commit.TestCommitsOfASiteThatWasGivenUpStopNobody` and `TestVoterHeedsTheSitesThatItsForceKeptEvenBeforeTheNextCommit` show the two.
