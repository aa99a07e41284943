# An old laptop that had slept through an archive refused all reads

upgrade-5. A laptop of release 0.1.0 can't take a base, and its camp's server no longer has the commits before that. The server claimed its head all the same, and after a start a laptop waits without limit for what a server claims.
So in a cut-off camp it answered 503 to every read, and said only that it was catching up.

A replica that is cut off now claims no commits toward a peer that can get none from it, and any logs that this peer needs an upgrade. The laptop serves what it has, like any that is cut off, and its writes commit.
`replica.TestAPeerThatIsTooOldForTheBaseIsPromisedNoCommits` shows it.
The first fix hid the commits from every such peer. One with an empty disk would then have served an empty database as current, and one in a camp with its link last season's state. Both wait, as they did before.

The old program can't be made to say "upgrade needed" before it meets the archive. Once the camp has its link, it still turns to a voter after 20 s, fetches the log up to the archive, and then says so.
