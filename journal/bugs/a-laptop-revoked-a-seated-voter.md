# A laptop revoked a seated voter

**Found by** a tester (a model) of [the API's new guard](only-the-command-line-guarded-the-commit-group.md). Release 0.4.0 has no guard.

**How it showed.** A laptop in a linked camp took the revocation of the primary, and that committed.

**Cause.** The guard asked the roster that a replica has from a voter. A laptop behind its server has none, and the test had tried only voters and a server.

**Fix.** The guard also asks the roster that the server has relayed. A stolen server could name itself there, so a key that the replica has met as no voter's can always be revoked.

**Cost.** A replica that has not heard of a seat still takes the revocation. One that has not heard of a removal refuses it, and so does a laptop whose stolen server has named a key that the laptop has never met.

**Test.** `e2e.TestALaptopRefusesToRevokeAVoterOfWhichItHasHeard`. `TestThiefWithAnAdministratorsTokenComesTooLate` now forges its revocation of the voter.
