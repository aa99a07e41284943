# A force passed over camps that it had not really heard

**Found by** the test of the operator's tools at e9a4f496, in three forms. Each made one unit final for two crews, with no site given up. One camp had only traded carried files, one was spoken for by a stale spare, and one by a server that was low on disk.

**Cause.** The list of sites came only from links, and any server that answered spoke for its whole camp.

**Fix.** The list has every site whose file has been read, and every camp server in the voters' list of replicas. A camp must be named in `--give-up` unless each of its servers has answered, and has room to store what its laptops have. Elections go by the old test, so they wait no longer for such a camp.

**Cost.** A server that was replaced and never revoked puts its camp into every `--give-up`. The camp's commits are fetched all the same.

**What failed.** A server that had been revoked under 0.3.0 counted for ever, since that release listed it without its key. The review of this fix found that. Such an entry now takes the key that the voter has met under its name, or that has signed its file (`TestAForceWaitsForNoRevokedServerThatWasListedWithoutItsKey`).

**What is left.** A laptop that is off may have got commits past a server that was down. To wait for every laptop would put every camp on the list, which would then say nothing. Counting the highest commit that a server has heard of would likewise name each camp that merely lagged.

**Test.** `replica.TestASpareDoesNotSpeakForACampsOtherServer`, `TestAServerThatIsLowOnDiskDoesNotSpeakForItsCamp` and `TestAForceMustNameASiteThatHasOnlySentFiles`.
