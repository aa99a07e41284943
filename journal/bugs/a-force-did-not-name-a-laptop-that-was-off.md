# A force didn't name a laptop that was off

This was listed among the limits of release 0.4.0, and a reader (a model) pointed out that it could be mended in part. A laptop can get commits while its camp's server is down, and then be switched off. If the voters were then restored, a force took the camp for heard, and lost those final results without anybody having given them up.

The voters can't know what such a laptop has, but the census knows that it exists. A force now names each laptop that is linked neither to a voter nor to its camp's server, and is refused until those are on or `--give-up` has `all:laptops`. Only a server can vouch for a laptop, since a stolen laptop could otherwise hide one.

The cost is that nearly every force needs that word. A voter without a primary also sends the others the laptops' names with each report, which is about 25 bytes for each. Nothing else waits for a laptop.
A force that is directed by a voter of release 0.4.0 asks for no laptops. Nobody can name a machine that the voters' backups and the servers in reach have never heard of.

`TestAForceNamesALaptopThatIsOff` in `internal/replica` shows it.
