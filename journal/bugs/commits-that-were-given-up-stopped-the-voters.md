# Commits that a force had given up stopped the voters

Found by the check of the voters' new record. A camp that was given up returned, or one of its laptops did after the server had been emptied. Commits stopped until a second force.

Such a replica has a true seal on a commit that the voters lack. Only the voters that took part in the force knew to ignore its site, and only until the site's server had rejoined. A seal now counts only from a replica whose log agrees with the voter's beyond the last force, which every voter can tell from the group's log.

The cost: a snapshot that was taken between a force and the next commit is not found out by a seal.

`commit.TestCommitsOfASiteThatWasGivenUpStopNobody` shows it.
